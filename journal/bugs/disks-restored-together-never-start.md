# Data directories that were restored together never started

- **Found by:** a model tester of the fixes for old and damaged disks, as an unreproduced lead.
- **Symptom:** Every server waited for a majority of intact disks, and `--confirm-disk` refused. 0.3 continued from the
  snapshots.
- **Cause:** The copies of the position outside the data directory showed each rollback, and the fault was permanent.
- **Fix:** `layerfair server DIRECTORY --accept-rollback` overrides those copies and their fault, and the waiting server
  names it. The disk [stays unproven](accepted-pre-upgrade-disk-votes.md), so a mistaken use on one server loses nothing.
- **Rejected:** Continuing without an operator loses confirmed writes silently. `--confirm-disk` would let one reverted
  disk vote while its witnesses are absent.
- **Cost:** One command on each server. The servers now [start sealed](accepted-rollback-reuses-versions.md), so a backup and a restore follow.
- **Test:** `tests/supervisor/test_restored_and_full_disks.py`,
  `test_disks_that_were_restored_together_continue_once_accepted` and
  `test_accepted_rollback_of_one_disk_loses_no_write`.
