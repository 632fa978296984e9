# After 33 restores, good versions were reported as discarded

- **Found by:** a model tester of the servers
- **Symptom:** `model list` marked ancestors of the latest version, pinned ones included.
- **Cause:** Beyond 32 ranges, the gaps between the oldest were covered.
- **Fix:** A gap that has a retained version stays.
- **Cost:** There can be one more range for each retained version. Expired good versions are still covered, because
  every download reads this record.
- **Test:** `tests/rounds/test_discarded_versions.py`, `test_retained_version_between_old_ranges_is_not_covered`.
