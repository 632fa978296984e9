# A scorer's report tied confident rows of three or more classes

- **Found by:** a tester of the members' clients.
- **Symptom:** With logits of deviation 30, the average precision was 78.0 instead of 78.9, and the model lost to its own logits divided by 10.
- **Cause:** The comparison ranked float32 log-probabilities, which round to 0.
- **Fix:** It ranks log-odds, as `evaluate_classifier` does.
- **Test:** `test_confident_rows_of_three_classes_are_not_tied`.
