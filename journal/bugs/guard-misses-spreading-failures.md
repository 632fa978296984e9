# The guard missed failures that spread over several versions

- **Found by:** a model tester of releases and the regression guard.
- **How it showed:** Of ten evaluations, 4 failed on one version, 7 on the next and then 8, for 17 versions without a
  restore.
- **Cause:** A version with a minority of failures became the good version, and those members were left out of every
  later count.
- **Fix:** Every failure counts toward the majority ([guard-ignores-first-failures](guard-ignores-first-failures.md)). A
  version on which more than the outlier limit of members newly fail does not become the good one, until that has lasted
  ten versions.
- **Cost:** While such a minority fails, the good version is up to ten versions older.
- **Test:** `tests/aggregation/test_failed_evaluations.py`.
