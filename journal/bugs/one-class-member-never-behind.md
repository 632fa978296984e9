# A member with rows of one class was never behind

- **Found by:** a model tester that checked a record of requests against the promises
- **Symptom:** At 20%, it was not listed against a mean of 76%.
- **Cause:** The list used the interval of the balanced accuracy, also when the headline was the accuracy.
- **Fix:** It uses the interval of the headline's metric.
- **Cost:** None.
- **Test:** `tests/rounds/test_last_known_scores.py`, `test_member_with_rows_of_one_class_can_be_behind`.
