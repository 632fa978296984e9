# A restore could reuse version numbers after an interrupted `cluster set round_seconds`

- **Found by:** a model tester's lead, from reading.
- **Symptom:** The servers applied `round_seconds=1`, and the reply was lost. A restore 1,000 s later continued at version 101.
- **Cause:** The command recorded the new length only after the reply.
- **Fix:** It also records the length before it sends the request.
- **Cost:** After a refused request, a restore skips more numbers than necessary.
- **Test:** `tests/admin/test_restore_records.py::test_restore_allows_for_shortened_rounds_if_the_reply_was_lost`
