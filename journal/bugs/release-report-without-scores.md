# A release by an administrator had no scores

- **Found by:** a model tester of releases
- **Symptom:** Releases of version 0 after round 40, and of a version before its evaluations, were evaluated by 0
  members for ever.
- **Cause:** Archiving deleted the evaluations of version 0, and the release copied only those that existed.
- **Fix:** Version 0 keeps its evaluations. The report of a released version adds that version's present evaluations
  when it is read.
- **Rejected:** Refusing an unevaluated version: operators release version 0, or a replacement, so that members can
  deploy at once.
- **Cost:** Such a report can grow, which `layerfair verify` now allows. Releases from before this change keep their
  reports.
- **Test:** `tests/releases/test_release_reports.py`,
  `test_released_version_gains_its_later_evaluations_and_keeps_them`.
