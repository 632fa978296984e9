# Sign-compressed updates that cancel exactly miss the cosine bound

- **Found by:** a model tester of aggregation.
- **How it showed:** Two of three members sent v and -v, with values of equal magnitude. 17 of 150 steps had a cosine below
  -1e-6, down to -1.6e-6. Other BLAS kernels reach -4.3e-6.
- **Cause:** Such updates admit no margin, so the solver does not charge them the bias of float32 Gram entries.
  The step is sent as float32, and no pass measures it.
- **Fix:** The Gram matrix of a layer without a sketch is computed in float64. Charging the bias instead would block the layer.
- **Cost:** For a block of 4,096 columns and 10, 63 or 400 rows, the product takes 1.7, 2.3 or 2.4 times as long.
  A whole float32 round of `FairAggregator` with 10, 50 or 400 updates takes 1.1, 1.5 or 2.3 times the CPU time. Sketched layers stay
  in float32. Servers still exchange the finished entries as float32: with that rounding emulated, the lowest cosine of 1,800 rounds is
  -1.5e-7, against -1.7e-6 before.
- **Test:** `test_cancelling_sign_compressed_updates_keep_the_cosine_bound` in `tests/aggregation/test_gram_precision.py`.
