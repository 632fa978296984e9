# One large legitimate transaction flattened a scorer's probabilities

- **Found by:** a model tester of the dependencies and their public bug reports.
- **Symptom:** Rows with a fraud rate of 52% got 2.1%.
- **Cause:** One row's cross-entropy of 740 outweighed all others. In the refit, such a row inflated the features' scale.
- **Fix:** A loss above 10 counts only logarithmically in the calibration. The refit omits rows that are ten times as far from the median as 99% of the rows.
- **Rejected:** Clipping logits to quantiles, without a measurement: with 1% fraud, the highest logits carry most of the information.
- **Test:** `tests/scoring/test_scorer_statistics.py::test_one_extreme_row_changes_neither_the_calibration_nor_the_refit`
