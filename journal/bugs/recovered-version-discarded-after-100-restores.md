# After 100 more restores, a recovered version was listed as discarded again

- **Found by:** the model developer of [the first fix](recovered-version-marked-discarded.md). Reproduced with a real server.
- **Symptom:** After rollbacks to versions 1 and 3, and 101 others, the status discarded versions 2 to 4 instead of only 4.
- **Cause:** The latest version's record kept the last 100 restores, and the joined ranges do not show a rollback to a discarded version.
- **Fix:** It keeps every restore.
- **Rejected:** Keeping only those on the latest version's lineage. A rollback to a pinned, discarded version needs the others.
- **Cost:** About 15 bytes for each restore, in the status and in a record that every download reads.
- **Test:** `tests/admin/test_restored_history.py::test_recovered_version_is_not_discarded_after_many_rollbacks` and `tests/rounds/test_recovered_versions.py`
