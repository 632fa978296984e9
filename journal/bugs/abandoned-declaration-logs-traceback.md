# An abandoned declaration of a round's objects logged a traceback

- **Found by:** A reviewer, in the servers' logs of two runs with faults and model replacements.
- **Symptom:** The error `Task exception was never retrieved`, with a traceback of `store_round`.
- **Cause:** After a failed or cancelled attempt, the declaration continues in the background, so that it can abort its intent. Nothing retrieved its exception if it failed too.
- **Fix:** A callback retrieves it. The attempt's own error is already logged, and an intent that remains has a timeout.
- **Test:** `test_declaration_that_fails_after_a_stage_logs_no_traceback`.
