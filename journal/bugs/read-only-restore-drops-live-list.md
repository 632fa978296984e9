# A restore from a read-only directory ignored the running servers' access list

- **Found by:** a model tester of [the second attempt](restore-revives-revocation-with-another-kit.md).
- **Symptom:** An administrator that was revoked through the HTTP API was valid again, although an old server was ready.
- **Cause:** The list reached the restore only through `roster.json`, which a read-only kit does not get.
- **Fix:** The restore also takes it directly.
- **Cost:** None.
- **Test:** `tests/admin/test_restore_records.py::test_restore_from_a_read_only_kit_uses_the_list_of_running_servers`
