# The headline showed 90% although a member reported 20% on that version

- **Found by:** a model tester of the fixes to reports
- **Symptom:** A member stopped sending confusion matrices. Its old balanced accuracy stayed in the headline for ever.
- **Cause:** [Merging each score separately](loss-only-evaluation-erases-last-score.md) kept the old balanced accuracy,
  which the headline prefers to the newer accuracy.
- **Fix:** An accuracy without a confusion matrix removes the last known balanced accuracy. Recall and precision stay.
- **Cost:** That member leaves `scores.balanced_accuracy`, like one that never sent a matrix.
- **Test:** `tests/rounds/test_outdated_balanced_accuracy.py`.
