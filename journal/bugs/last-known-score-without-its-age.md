# Figures included old scores without their age

- **Symptom:** Only the named overview said that its figures had last known scores. The CSV lacked an absent member's AUC. The AUC of a member
  whose later rows had one class was dated by its latest accuracy, so a score of version 1 showed as one of version 3.
- **Cause:** Summaries had no age, and a member's merged scores had one version.
- **Fix:** Merged scores keep the version of the balanced accuracy, the recall, the precision and each named score. The headline has `last_known`, which every form shows.
  An older ranking score also keeps its row count: with a later evaluation's, its interval was too narrow, and its member wrongly behind.
  That made `test_score_reference.py` fail intermittently, since the timing of candidates shifted its random draws. Of 7,800 generated reports,
  72 had a wrong behind list before the fix, and none after it.
- **Limit:** Scores that were merged before release 0.5 have the version of the accuracy, as do a recall and a precision that 0.5.0 merged.
- **Test:** `tests/dashboard/test_dashboard_score_ages.py`, `test_last_known_recall_keeps_the_version_that_measured_it`
