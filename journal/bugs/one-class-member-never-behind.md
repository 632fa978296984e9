# A member with rows of one class was never behind

- **Found by:** a model tester that checked a record of requests against the promises
- **Symptom:** At 20%, it was not listed against a mean of 76%.
- **Cause:** The list used the interval of the balanced accuracy, also when the headline was the accuracy.
- **Fix:** It uses the interval of the headline's metric.
- **Remainder:** Beside members with two classes, it had no headline score, so 66% against a mean of 83% was still not behind. Such a member is now compared
  with the mean of its first [substitute metric](../primary-metric.md) (`test_member_with_rows_of_one_class_is_behind_by_its_accuracy`).
- **Cost:** None.
- **Test:** `tests/rounds/test_last_known_scores.py`, `test_member_with_rows_of_one_class_can_be_behind`.
