# A release's anonymous report minus its round's gave one member's recall

- **Found by:** a model tester of the anonymous reports, in two ways.
- **Symptom:** A member evaluated a manually released version late. The round's sums minus the release's were its last known recall, precision
  and `auc`. The release of a rollback's version had the statistics that its round omitted, and differed from the first round by a new member.
- **Cause:** A release computed these statistics again, with its own choice of members. The same held for an approved candidate,
  whose release omits the absent members that were revoked after the comparison.
- **Fix:** Anonymous readers get them only in the first report of some weights. A release has them only if one transaction recorded it
  with its averaged candidate. Releases no longer have delayed statistics.
- **Rejected:** Repeating the round's choice of members in the release: every later difference between the two would disclose a member again.
- **Cost:** For a release that an administrator made, approved or restored, members read these statistics in the round's or the candidate's
  report. Only the 20 latest candidates have one.
- **Replaced:** Since 0.5, [anonymous statistics](../anonymous-reports.md) use the published scores alone, and this rule is deleted.
- **Test:** `tests/rounds/test_visibility.py::test_unpublished_values_of_other_members_change_nothing`.
