# An evaluation between a commit and the archiving of its version missed the next reports

- **Found by:** a model tester of the servers
- **Symptom:** A member evaluated version 8 at 10% just before it was archived. The next `worst_decile` was 81%.
- **Cause:** A commit assumed that the previous one had seen every evaluation of an archived version.
- **Fix:** A member's latest evaluation is merged if its version is archived, as it already was after 48 rounds.
- **Rejected:** Replaying the newly archived versions, which reads 40 versions' evaluations every eight rounds.
- **Second fix:** If the member had also evaluated a newer version, a score that only the late evaluation had was still missed. The
  archive now keeps the evaluation counts of its last 48 rounds, and a commit replays from a version whose count it has not seen.
- **Cost:** The archive's key grows by about 500 bytes. Only a commit after such an evaluation reads archived rounds.
- **Tests:** `test_evaluation_between_a_commit_and_its_archiving_enters_the_next_report` and the next one in `tests/rounds/test_last_known_scores.py`.
