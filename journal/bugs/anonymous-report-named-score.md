# A named score called `balanced_accuracy` was disclosed

- **Found by:** a model tester of access control
- **Symptom:** The mean of a group of one was published.
- **Cause:** The exemption for accuracies also applied to named scores.
- **Fix:** It applies only to `scores`.
- **Cost:** None.
- **Test:** `tests/rounds/test_visibility.py`, `test_named_score_of_one_member_is_omitted_whatever_its_name`.
