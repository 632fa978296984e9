# A member that is added again lacks its last known scores

Open.

- **Found by:** a model tester of the core, as a lead. A model developer reproduced it.
- **Symptom:** A member is revoked during a round's commit, is added again, and evaluates that version without an accuracy. The revision lists
  it without its last known accuracy. So does the next round, which inherits that commit's scores.
- **Cause:** A commit stores the last known scores of enrolled members only, and their keys are also the report's member list.
- **Not attempted:** Storing the revoked members' scores in another field of every commit, which changes the stored rounds.
- **Test:** `tests/rounds/test_last_known_scores.py::test_member_that_is_added_again_has_its_last_known_scores_in_a_revision`, an expected failure.
