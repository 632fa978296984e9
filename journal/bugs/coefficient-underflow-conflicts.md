# Updates whose norms differ by a factor of 1e28 got a step that conflicted with one of them

- **Found by:** a developer who reduced one of the examples in
  [invariant-test-checks-rejected-updates](invariant-test-checks-rejected-updates.md).
- **How it showed:** With values from 1e-15 to 1e13, a float32 step had a cosine of -0.6 with a live update, and the report
  gave 7e-6. It was shown in one process only.
- **Cause:** Clipping gave a long update a coefficient under 1e-38. The weighted sums take float32 coefficients, which
  lose their precision there, and the solver's check did not include that error.
- **Fix:** A layer is blocked if its direction is so short that this error can exceed ordinary rounding.
- **Cost:** Such a layer does not change, or merges if it is small. Its direction was under 1e-38 times the sum of the updates' norms.
- **Test:** `tests/aggregation/test_coefficient_underflow.py`.
