# A release's and its round's anonymous reports gave one member's recall and precision

- **Found by:** a model tester of the fixes to reports
- **Symptom:** The round's report covered 12 members, and that of the release with the same weights 13. The difference of
  their sums was the thirteenth member's recall and precision.
- **Cause:** A candidate that is a single version has its own set of members. So has each comparison's evaluation of the release.
- **Fix:** Anonymous readers get recall, precision and named scores only in the round's report of a single version, and not in a
  candidate's `release`.
- **Rejected:** Omitting them only if the sets differ. The round's set grows later, and the release's report is final.
- **Cost:** Members read these statistics of the first release in its round's report. Of a comparison by `auc`, they see the
  candidate's statistics, their own two scores and the reason, but not the release's statistics on the same rows. Single-version
  releases from before this change keep their statistics.
- **Replaced:** Since 0.5, [anonymous statistics](../anonymous-reports.md) use the published scores alone, and this rule is deleted.
- **Test:** `tests/rounds/test_visibility.py::test_unpublished_values_of_other_members_change_nothing`.
