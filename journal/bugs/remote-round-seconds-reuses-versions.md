# A restore reused version numbers after `cluster set round_seconds` on another machine

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Members got version 101 after 110, with another digest. A change from 600 to 200 s and a backup of 17 hours suffice.
- **Cause:** A restore assumed that the rounds had at most been halved, unless its directory recorded otherwise. The command recorded
  the change only on the other machine.
- **Fix:** A restore always allows for rounds of 30 s, however they were set. The command refuses to lower `round_seconds` below that
  with a kit that is linked to no deployment directory.
- **Rejected:** Considered, and not built. Allowing for any possible rate, about 100 rounds a second, skips 8.6 million numbers a day:
  the dashboard reads a page for each 2,000, and release numbers would pass 2³¹ in 25 days. Servers that keep to the rate of their backups
  would ignore the setting for ever, since they cannot know which backups still exist.
- **Cost:** With rounds of 600 s, a restore skips 2,880 numbers for each day of the backup's age instead of 288.
- **Remainder:** Rounds below 30 s that were set in `layerfair.toml` or through the HTTP API. The first rejected option fixes that.
- **Replaced in 0.5:** [Version numbers follow the clock](../restore-version-numbers.md#numbers-from-the-clock), and nothing records `round_seconds`.
- **Test:** `tests/admin/test_restored_versions.py::test_unlinked_restores_follow_short_rounds_that_were_set_through_the_http_api`
