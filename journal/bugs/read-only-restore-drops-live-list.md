# A restore from a read-only directory ignored the running servers' access list

- **Found by:** a model tester of [the second attempt](restore-revives-revocation-with-another-kit.md).
- **Symptom:** An administrator that was revoked through the HTTP API was valid again, although an old server was ready.
- **Cause:** The list reached the restore only through `roster.json`, which a read-only kit does not get.
- **Fix:** The restore also takes it directly, from the servers of `--from` or of a later move. A second model tester found the latter case.
  Those of a later restore may be a rehearsal, so they contribute only their revoked members.
- **Cost:** None.
- **Test:** `tests/admin/test_restore_records.py::test_restore_from_a_read_only_kit_uses_the_list_of_running_servers` and
  `test_restore_from_the_directory_before_a_move_uses_the_running_list`
