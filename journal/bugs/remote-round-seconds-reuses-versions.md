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
- **Still open:** Rounds that are more than halved, to below 30 s, in `layerfair.toml`, through the HTTP API or in another copy of the
  deployment directory. No input of the restore reveals that, so it needs `--last-version`. Python clients refuse the lower number.
- **Test:** `tests/admin/test_restore_records.py::test_restore_allows_for_any_rounds_that_a_kit_on_another_machine_can_set`

**Test of the open part,** expected to fail:
`tests/known_issues/test_open_server_bugs.py::test_restore_allows_for_very_short_rounds_that_were_set_through_the_http_api`
