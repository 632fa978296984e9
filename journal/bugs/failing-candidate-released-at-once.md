# A candidate that gave one of five members NaN was released at once

- **Found by:** a model tester of the fixes to releases
- **Symptom:** One member had 90% on the release and a NaN loss on the candidate, and four gained 0.2 points. The first
  such candidate won, although one that gave that member 20% lost.
- **Cause:** A failed evaluation has no score, so the search for clearly harmed members skipped it.
- **Fix:** A member that fails on the candidate but not on the release counts as clearly harmed.
- **Cost:** One such failure delays a release by up to three candidates. The fourth wins, since the failure may be a lie.
  The test that required an immediate win over one failure now requires exactly this delay.
- **Test:** `tests/aggregation/test_release_harm.py`, `test_failed_evaluation_of_one_member_delays_a_release`.
