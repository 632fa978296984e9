# `cluster wait` said to start a replacement that was waiting

- **Found by:** a model tester of the fixes for old and damaged disks, as an unreproduced lead.
- **Cause:** The message about a pending replacement assumed that it was not running, and hid the unhealthy server that
  it waited for.
- **Fix:** The message lists the unhealthy servers first, and points to the new machine's log.
- **Cost:** None.
- **Test:** `tests/supervisor/test_prepared_replacements.py`, `test_wait_names_the_server_that_a_replacement_waits_for`.
