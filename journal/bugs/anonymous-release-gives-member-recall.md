# A release's and its round's anonymous reports gave one member's recall and precision

- **Found by:** a model tester of the fixes to reports
- **Symptom:** The round's report covered 12 members, and that of the release with the same weights 13. The difference of
  their sums was the thirteenth member's recall and precision.
- **Cause:** A candidate that is a single version has its own set of members. So has each comparison's evaluation of the release.
- **Fix:** Anonymous readers get recall and precision only in the round's report of a single version, and not in a
  candidate's `release`.
- **Rejected:** Omitting them only if the sets differ. The round's set grows later, and the release's report is final.
- **Still open:** Other named scores, such as `auc`, can be inferred in the same way. Omitting them would hide the deciding metric
  of every comparison from members. Releases from before this change keep their statistics.
- **Cost:** Members read the first release's recall and precision in its round's report.
- **Test:** `tests/rounds/test_release_visibility.py`, whose last test is expected to fail.
