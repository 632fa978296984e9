# A restore could reuse version numbers after an interrupted `cluster set round_seconds`

- **Found by:** a model tester's lead, from reading.
- **Symptom:** The servers applied `round_seconds=1`, and the reply was lost. A restore 1,000 s later continued at version 101.
- **Cause:** The command recorded the new length only after the reply.
- **Fix:** It also records the length before it sends the request.
- **Cost:** After a refused request, a restore skips more numbers than necessary.
- **Replaced in 0.5:** [Version numbers follow the clock](../restore-version-numbers.md#numbers-from-the-clock), and nothing records `round_seconds`.
- **Test:** `tests/admin/test_restored_versions.py::test_unlinked_restores_follow_short_rounds_that_were_set_through_the_http_api`
