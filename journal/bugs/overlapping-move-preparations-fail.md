# Two `move prepare` commands wrote one directory

- **Found by:** the [chains](../operator-chains.md), seed 1.
- **Symptom:** One failed with "Directory not empty", after it had recorded certificates that never existed.
- **Cause:** Both found the directory missing. Only a restore took the kit's lock.
- **Fix:** `move prepare` takes it too, so the second finds the first one's result.
- **Cost:** Commands that write kits wait for it.
- **Test:** `tests/admin/test_move_chains.py::test_overlapping_preparations_write_one_directory`
