# After 33 restores, good versions were reported as discarded

- **Found by:** a model tester of the servers
- **Symptom:** `model list` marked ancestors of the latest version, pinned ones included.
- **Cause:** Beyond 32 ranges, the gaps between the oldest were covered.
- **Fix:** Every range is kept. The aggregator's state has them all anyway.
- **Failed attempt:** Keeping only the gaps with a retained version still marked expired good versions, which members keep.
- **Cost:** About 15 bytes for each restore, in the status and in a record that every download reads.
- **Test:** `tests/admin/test_restored_history.py`, `test_expired_good_versions_are_not_discarded_after_many_rollbacks`. It
  replaces three tests of the removed limit.
