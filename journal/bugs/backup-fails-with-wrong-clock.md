# Backups failed if one server's clock was behind

- **Found by:** a model tester who recorded clients' requests under faults.
- **Symptom:** With one server an hour behind, half of the backups failed with "has ended, or was idle".
- **Cause:** That server wrote the hold's expiry time, and the coordinator compared it with its own clock.
- **Fix:** The coordinator expires a hold whose revision it has seen unchanged for 900 s of its monotonic clock.
- **Cost:** A new coordinator starts that time again, so an abandoned backup can hold its objects longer.
- **Test:** `tests/admin/test_backup_restore.py::test_abandoned_hold_expires_whatever_the_clock_of_its_server_is`, which
  replaces a test that asserted expiry by the stored time
