# A killed `move prepare`, `backup restore` or `init` could not be repeated

- **Found by:** the [chains](../operator-chains.md), seed 6.
- **Symptom:** Every repetition failed with "Directory not empty", or "already exists". Staged private keys stayed behind.
- **Cause:** The output is moved into place with up to five renames, and nothing undid some of them.
- **Fix:** The command locks the directory and lists the parts before the first rename. The next one deletes what an
  unfinished attempt staged or moved, and nothing else.
- **Cost:** None.
- **Test:** `tests/admin/test_overlapping_commands.py::test_restore_that_is_killed_between_renames_can_be_repeated`
