# A member that was added again lacked its last known scores

- **Found by:** a model tester of the core, as a lead. A model developer reproduced it.
- **Symptom:** A member is revoked during a round's commit, is added again, and evaluates that version without an accuracy. The revision lists
  it without its last known accuracy. So does the next round, which inherits that commit's scores.
- **Cause:** A commit stores the last known scores of enrolled members only, and their keys are also the report's member list.
- **Fix:** A commit stores the others' scores in `revoked_scores`. The next commit inherits both, and a revision uses those of the members that it lists.
- **Rejected:** One map with a filter on reading. Its keys are the member list of every stored report, and each reader would need the filter.
- **Cost:** One more entry per revoked member in every commit.
- **Test:** `tests/rounds/test_last_known_scores.py::test_member_that_is_added_again_has_its_last_known_scores_in_a_revision`.
