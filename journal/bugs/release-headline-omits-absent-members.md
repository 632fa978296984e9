# A release's headline omitted absent members

- **Found by:** a model tester of releases
- **Symptom:** `all_members.worst_decile` rose from 70% to 95% when the two worst members missed a candidate.
- **Cause:** Reports of releases and candidates had no last known scores.
- **Fix:** The decision stores those of `rounds/last_known.py`, and the report lists them in `last_known_members`.
- **Cost:** Each attempt to decide reads two rounds' records and evaluations. A comparison's report stays final, so a
  returning member's score of that release is only in its own status and in later candidates' reports.
- **Test:** `tests/releases/test_release_reports.py`, `test_headline_has_the_last_known_scores_of_absent_members`.
