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
  The second is fixed too. A float32 step's cosine came from Gram entries, whose rounding errors dominate if the updates nearly
  cancel. The pass that sums the step now measures it, as for a quantized step, which costs one more product with each row (not timed).
  In 2,100 generated rounds of `FairAggregator`, the largest error fell from 6e-5 to 4e-7. The errors above, and one of 0.006, came from the tests'
  `RoundRunner`, which has float32 Gram entries, as the servers do, and runs no pass. `tests/aggregation/test_gram_precision.py` has the test.
- **Failed attempts:** The first guess was [tiny-update-conflicts](tiny-update-conflicts.md). Leaving out tiny rows did
  not make the example pass.
- **Cost:** None.
- **Test:** `test_direction_conflicts_with_no_live_update`.
