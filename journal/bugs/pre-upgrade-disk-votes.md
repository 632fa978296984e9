# A snapshot from before the upgrade voted

- **Found by:** a model tester of the fixes for old and damaged disks.
- **Symptom:** A member received version 1 after 4.
- **Cause:** A record of an earlier release counted as proven, and skipped the copy in memory.
- **Fix:** It is compared with that copy, and is never proven, like a disk after a reboot.
- **Failed attempt:** Trusting a record whose file had changed since the boot. Copying a directory back changes it too, and so
  does storing a fault. Other timestamps tell `cp -a` from a server's write, but not `cp -r`, and safety would depend on clocks.
- **Cost:** An upgrade with an absent server needs `--confirm-disk`, unless the other servers keep a majority. The test that
  upgrades two of three servers now runs that command.
- **Test:** `tests/supervisor/test_disk_evidence.py`, `test_disk_of_an_earlier_release_is_not_exempt` and
  `test_copy_from_before_the_upgrade_does_not_vote`.
