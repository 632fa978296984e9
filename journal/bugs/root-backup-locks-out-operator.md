# After a backup by root, the kit's owner could not restore

**Found by** a model tester of the fixes to the operator's tools. The fix for
[restore-revives-revoked-credential](restore-revives-revoked-credential.md) caused it.

**Cause.** `backup create` now saves the access list in the kit. Run by root, it left that file and a lock file owned by root.

**Fix.** Root gives a kit's record, its access list and every lock file to the directory's owner. Other files keep their creator,
since handing a new key or a backup to whoever owns the directory would disclose it. It has no cost.

**Test.** `tests/admin/test_commands_by_root.py`
