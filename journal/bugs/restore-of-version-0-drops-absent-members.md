# A restore of version 0 dropped absent members

- **Found by:** a model tester of releases
- **Symptom:** The worst 10% was 90% instead of 55%.
- **Cause:** Version 0 has no round to inherit from.
- **Fix:** Its evaluations are kept, and a restore reads them.
- **Cost:** None.
- **Test:** `tests/rounds/test_last_known_scores.py`, `test_rollback_to_version_0_keeps_its_scores`.
