# After a restore, a member with a valid update lost its stored one

- **Found by:** a tester of the operator's tools.
- **Symptom:** With `min_updates = 3`, two members uploaded on a discarded version, and one on the restored version. The round rejected the third update too, and deleted that member's stored update of an earlier round.
- **Cause:** The only input with which a replay could reject a valid update was its member's removal, which [also deletes its history](restore-bypasses-min-updates.md).
- **Fix:** The rule is now the aggregation setting `min_applied_updates`, which the servers add to the `policy_settings` of such a round. The documented replay passes those on, so it needs no change.
- **Rejected:** A new argument of `aggregate` would break replays that follow the manual of 0.5.0. Omitting the updates from the report would hide them. Excusing the removal in the checker kept the loss.
- **Test:** `tests/aggregation/test_restores.py::test_too_few_updates_are_rejected_and_keep_the_history`, and `tests/coordinator/test_guard_inputs.py`.
