# The update that a rollback discarded was applied again

- **Found by:** a model tester of releases and the regression guard.
- **How it showed:** A member sent one faulty update and stayed away. The versions after the rollback held 0%, 62%, 97%,
  117% and finally 145% of its change.
- **Cause:** A restore kept every stored update whose *base* version survived. That includes the updates of the first
  discarded round, and late ones, which then counted toward the target as history. The members' norms and the peak norm
  of discarded rounds survived too, and loosened the bound on later updates.
- **Fix:** A stored update records the version that applied it, and a restore drops it with that version. The state also
  records the median and peak norm of the last 144 versions and the good one. A restore recovers the peak, and gives the
  median to every member that has no surviving update. Simply deleting those norms would make the next lone member its
  own reference.
- **Also:** a member's smoothed loss starts again after a loss on a discarded version, which had given it 9 times the
  others' priority. The step size keeps what it adapted in discarded rounds.
- **Cost:** An honest member that leaves after a discarded round has no history until it returns, because nothing tells
  its update from the faulty one. State of format 3 does not say when an update was applied, so an upgrade
  [recovers that](restore-after-upgrade-drops-all-history.md) from the round records.
  Restarting the smoothed loss [costs the late member](../fairness-comparison.md#falls-beyond-noise) of `digits-5-join-300` about 0.5 points.
- **Test:** `tests/aggregation/test_discarded_updates.py`.
