# A round that the guard closed could aggregate fewer than `min_updates` updates

- **Found by:** a lead from a review of the guard.
- **Symptom:** With `min_updates = 7`, two failed evaluations closed a round that had one update. Four good evaluations then
  arrived, and that update alone became the next version.
- **Cause:** The [fix for members that run from cron](guard-blind-with-cron-members.md) adds evaluations that arrive after the
  close, which can cancel the restore. The guard's check also ignored the losses in the round's updates.
- **Fix:** Such a round keeps the evaluations that closed it, and the check includes the updates.
- **Second fix:** An update or a revocation after the check could still cancel the restore: 5 updates, or 1, of 7 were aggregated.
  Such a round now rejects its updates.
- **Cost:** One more read per check. The members whose updates are rejected this way lose their history.
- **Tests:** `test_round_that_the_guard_closes_early_aggregates_no_update` and the next one in `tests/coordinator/test_guard_inputs.py`.
