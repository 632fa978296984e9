# A baseline of scores from 0 to 999 gave a false gain

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** +32.9 points of balanced accuracy over an equal model.
- **Cause:** Scores outside 0 to 1 were split at 0.
- **Fix:** For both accuracies, scores must be probabilities or have both signs. Others are refused.
- **Test:** `tests/scoring/test_update_scorer.py::test_failed_calls_leave_the_file_unchanged`
