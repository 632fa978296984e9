# The regression guard never acted when members ran from cron

- **Found by:** a model tester of releases and the regression guard.
- **How it showed:** Five members started together from cron. All five evaluations of each version failed for ten
  versions, and nothing was restored.
- **Cause:** The guard's evaluations were frozen when a round closed. With cron, each round closes before anyone has
  downloaded its predecessor's version, so they were always empty.
- **Fix:** `read_closed_round` adds every evaluation that is stored when the round is planned, which is after the
  predecessor's commit. The publication writes them into the round's record, so the report lists them and a replay
  agrees.
- **Cost:** One more range in the read before each aggregation.
- **Test:** `tests/coordinator/test_guard_inputs.py`.
