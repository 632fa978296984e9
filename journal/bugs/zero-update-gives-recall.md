# A round whose updates changed no weight gave a new member's scores

- **Found by:** a model tester of the anonymous reports.
- **Symptom:** After an update of zeros, two rounds had the same digest. The difference of their sums was a new member's recall, precision and `auc`.
- **Cause:** Statistics were omitted by `update_count`, not by the digest.
- **Fix:** The publication records `is_step_zero`, and the round's `delayed_statistics` are then empty.
- **Cost:** One more stored field, written only in such rounds. Earlier rounds lack it, and keep their statistics.
- **Replaced:** Since 0.5, [anonymous statistics](../anonymous-reports.md) use the published scores alone, and this rule is deleted.
- **Test:** `tests/rounds/test_visibility.py::test_unpublished_values_of_other_members_change_nothing`.
