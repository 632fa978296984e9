# After an abort, reports named a rollback that nobody had requested

- **Found by:** a model tester of the core.
- **Symptom:** A report, a receipt and a new release said that an administrator had rolled back to version 1. The audit log had no rollback.
- **Cause:** The round after an abort restores the last committed weights in the same way as a rollback, and every such restore was attributed to an administrator.
- **Fix:** That round has its own reason, which names the aborted round.
- **Test:** `test_round_that_nobody_scores_is_aborted`.
