# `layerfair verify` never checked the primary metric

- **Symptom:** A wrong AUC, or a wrong headline in AUC, was no violation.
- **Cause:** The simulated members sent only accuracies, so every report used that substitute.
- **Fix:** They send three ranking scores. One function recomputes the headline and the fairness score of rounds, releases and candidates.
- **Limit:** They send no confusion matrix, and no recall at another alert rate than 1%.
- **Test:** `tests/verification/test_history_checks.py`
