# A column that was constant up to rounding gave features of 10¹⁴

- **Found by:** a model tester of the dependencies and their public bug reports.
- **Symptom:** With the rates 0.3 and 0.1 + 0.2 in the statistics, 0.31 became 4·10¹⁴.
- **Cause:** Only a variance of exactly 0 gave the scale 1.
- **Fix:** A standard deviation within float32's precision of the mean, or up to 10⁻¹², gives a scale of at least 1. Timestamps keep theirs, since it exceeds 1.
- **Test:** `tests/tables/test_pooling.py::test_rounding_errors_are_not_amplified`
