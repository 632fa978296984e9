# Two full disks blocked the replacement of either

- **Found by:** a model tester of the fixes for old and damaged disks.
- **Symptom:** The new machine waited for ever, and only its log said why.
- **Cause:** Any problem of another server delayed the replacement.
- **Fix:** Only a server that is not ready, lacks shards or has a failing disk does. The message and the manual name the
  way out.
- **Cost:** `cluster wait` still says only that the machine has not joined.
- **Test:** `tests/supervisor/test_replacement_announcements.py`,
  `test_only_a_problem_with_stored_shards_delays_a_replacement`.
