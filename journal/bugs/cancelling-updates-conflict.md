# Sign-compressed updates that cancel exactly miss the cosine bound (open)

- **Found by:** a model tester of aggregation.
- **How it showed:** Two of three members sent v and -v, with values of equal magnitude. 17 of 150 steps had a cosine below
  -1e-6, down to -1.6e-6. Other BLAS kernels reach -4.3e-6.
- **Cause:** Such updates admit no margin, so the solver does not charge them the bias of float32 Gram entries.
  The step is sent as float32, and no pass measures it.
- **Fix:** None was attempted. Charging the bias would block the layer. It needs float64 Gram entries for those
  updates, or a pass that corrects the step.
- **Test:** `test_cancelling_sign_compressed_updates_keep_the_cosine_bound` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure.
