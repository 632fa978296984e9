# A round that the guard closed could aggregate fewer than `min_updates` updates

- **Found by:** a lead from a review of the guard.
- **Symptom:** With `min_updates = 7`, two failed evaluations closed a round that had one update. Four good evaluations then
  arrived, and that update alone became the next version.
- **Cause:** The [fix for members that run from cron](guard-blind-with-cron-members.md) adds evaluations that arrive after the
  close, which can cancel the restore. The guard's check also ignored the losses in the round's updates.
- **Fix:** Such a round keeps the evaluations that closed it, and the check includes the updates.
- **Cost:** One more read per check. An update or a revocation between the check and the close can still change the decision.
- **Test:** `test_round_that_the_guard_closes_early_aggregates_no_update` in `tests/coordinator/test_guard_inputs.py`.
