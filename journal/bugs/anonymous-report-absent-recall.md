# An anonymous report gave an absent member's recall

- **Found by:** a model tester of access control
- **Symptom:** The difference of `all_members` and `evaluated` was one member.
- **Cause:** Only each group's size was checked.
- **Fix:** `evaluated` is omitted if the difference is a small group.
- **Cost:** Members often see only `all_members` of recall and precision.
- **Test:** `tests/rounds/test_visibility.py`, `test_difference_of_groups_does_not_give_absent_members_recall`.
