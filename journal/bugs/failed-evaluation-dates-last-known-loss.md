# `last_known_version` was the version of a failed evaluation

- **Symptom:** A member that had sent only losses and then failed had the failed version as its `last_known_version`. If the failed evaluation had an accuracy, the checker's `P5.accuracy` comparison rejected the report (12 of 14,000 random reports).
- **Cause:** Merging kept the older version only if the older scores had an accuracy.
- **Fix:** A failed evaluation never changes the version of the scores. Committed reports keep their stored version.
- **Test:** `tests/verification/test_random_reports.py`
