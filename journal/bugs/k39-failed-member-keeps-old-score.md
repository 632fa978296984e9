# A failed member kept its old score in the headline

- **Found by:** a model tester of releases
- **Symptom:** A version that failed for 4 of 10 members had a worst 10% of 90%.
- **Cause:** A failed evaluation counted as an absence.
- **Fix:** It counts as 0 in `all_members`, and the member is behind, until it has scores again or that version is
  discarded. Otherwise its absence would raise the headline.
- **Cost:** One member's failure lowers the headline while it is absent. Reports that were committed earlier keep their
  figures.
- **Test:** `tests/rounds/test_last_known_scores.py`,
  `test_failed_evaluation_scores_0_until_the_member_has_scores_again`.
