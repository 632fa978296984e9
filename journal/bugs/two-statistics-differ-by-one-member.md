# Two statistics of one anonymous report differed by one member

- **Found by:** a model tester of the clients.
- **Symptom:** With six members, `mean` and `largest_members` gave the smallest member's `auc`. If 11 of 12 members also sent `recall` as a named score,
  the two means gave the twelfth's recall.
- **Cause:** Each group's size was checked, but not the differences between these groups.
- **Fix:** A named score's `largest_members` is null for 6 or 7 members. A named recall or precision is omitted if its count differs by 1 to 10 from that of the built-in score.
- **Failed or rejected:** The servers cannot know that two arbitrary names, such as `auc` and `roc`, hold one quantity. Accuracies stay public.
- **Cost:** Those figures, for anonymous readers.
- **Replaced:** Since 0.5, [anonymous statistics](../anonymous-reports.md) use the published scores alone, and this rule is deleted.
- **Test:** `tests/rounds/test_visibility.py::test_unpublished_values_of_other_members_change_nothing`.
