# The property-based test of the cosine bound failed for some examples

- **Found by:** a model developer, whose changed tree drew other examples.
- **How it showed:** For `badly_scaled` with seed 127, the report's `min_cosine` was 1 and the test's 0. Hypothesis
  takes constants from the source, so any change can draw such an example.
- **Cause:** The test was wrong. That round reverts a lone first member's extreme step and rejects all updates, but the
  test still treated them as live.
- **Fix:** For such a round, the test asserts that reason, that every update was rejected, and that there is no
  direction. The example is now always run.
- **Also:** the test now has 19 fixed examples per case instead of 15 from Hypothesis. In a run of up to 450 random examples for each of its 20 cases, two
  more failed: the reported `min_cosine` was off by 0.0021 and 0.0023, against a tolerance of 0.002, while the cosine
  bound held. They are `projected`, `badly_scaled`, seed 117199748, 2 live, and `min-norm`, `opposed`, seed 4093, 3 live,
  both with sizes [1, 60, 2]. The first is fixed ([coefficient-underflow-conflicts](coefficient-underflow-conflicts.md)).
  The second is open: a float32 step's cosine comes from Gram entries, whose rounding errors dominate if the updates nearly
  cancel. `test_reported_min_cosine_is_that_of_the_step` in `tests/known_issues/test_open_policy_bugs.py` shows an error of 0.006.
- **Failed attempts:** The first guess was [tiny-update-conflicts](tiny-update-conflicts.md). Leaving out tiny rows did
  not make the example pass.
- **Cost:** None.
- **Test:** `test_direction_conflicts_with_no_live_update`.
