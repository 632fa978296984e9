# The latest version overfits while releases are compared (open)

- **Found by:** the project's benchmarks of release 0.3.0.
- **How it showed:** `regression-overfit` ended with a score of 27, against the release's 46. With policy 5, a smaller
  regression reaches 1.47 times its best loss.
- **Cause:** While members compare candidates, the regression guard leaves a slow rise of the losses to the comparisons,
  because it may come from new data.
- **Fix:** None was attempted. Programs should deploy the release.
- **Test:** `test_latest_version_does_not_overfit` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure.
