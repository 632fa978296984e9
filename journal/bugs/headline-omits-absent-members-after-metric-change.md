# After a change of the primary metric, absent members silently left the headline

- **Found by:** a model tester of fairness.
- **Symptom:** The gap shrank, because absent members had no score in the new metric. The status said nothing, and `report` blamed rows of one class.
- **Cause:** A headline has only members with its score, and every other member was presumed to have rows of one class.
- **Fix:** The headline counts the members that have an AUC but not its score, and gives their worst 10%. The status, reports, model cards and the dashboard show both.
  Their score in the new metric cannot be known until they return.
- **Rejected:** Keeping the old metric until they return. That can take days, and would change final reports.
- **Cost:** Anonymous reports publish no AUC beside another metric, so they lack the note.
- **Test:** `test_headline_names_absent_members_that_lack_a_new_metric`.
