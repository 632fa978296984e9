# A snapshot from before the upgrade voted

- **Found by:** a model tester of the fixes for old and damaged disks.
- **Symptom:** A member received version 1 after 4.
- **Cause:** A record of an earlier release counted as proven, and skipped the copy in memory.
- **Fix:** It is compared with that copy, and is proven only if its file has changed since the boot.
- **Rejected:** Never trusting it would make every upgrade with an absent server wait for an operator.
- **Cost:** A file-by-file revert of the whole directory after a reboot still passes, and so does a snapshot under a
  clock that was set back.
- **Test:** `tests/supervisor/test_disk_evidence.py`, `test_disk_of_an_earlier_release_is_not_exempt`.
- **Still open:** The remaining case is an expected failure in `tests/supervisor/test_open_disk_bugs.py`.
