# An update with values under 1e-18 in a layer is no constraint there (closed by definition)

- **Found by:** a model tester of aggregation.
- **How it showed:** The step had a cosine of -0.85 with a gradient of about 1e-19, and the report named nobody.
- **Cause:** Squares of such values underflow in the float32 Gram kernels, so a mean square under 1e-36 counts as zero.
- **Resolution:** No code changed. The guarantee now defines such a layer of an update as zero. A float32 weight above 1e-10 cannot change by so little.
- **Failed attempts:** Not implemented, after reading the kernels: float64 Gram entries alone do not suffice. A
  constraint's coefficient is up to the direction's length divided by the row's norm, and the weighted sums take float32
  coefficients. With values up to 1e15, the floor is what keeps them finite. A fix needs a scale per row and layer in
  every kernel, sketch and pass.
- **Cost:** None.
- **Test:** `test_negligible_layer_of_an_update_is_zero` in `tests/aggregation/test_gram_precision.py` requires the same step and report as for exact zeros.
  `test_step_does_not_conflict_with_a_tiny_update` is an expected failure.
