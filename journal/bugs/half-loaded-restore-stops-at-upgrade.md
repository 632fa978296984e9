# A half-loaded restore cannot resume after an upgrade

- **Found by:** a developer, as a regression of the change that loads evaluations in few transactions.
- **Symptom:** Servers that 0.5.0 had left in the middle of a restore or a move never opened with 0.6.0. They said that they held another snapshot.
- **Cause:** 0.6.0 divides the metadata into other batches. To keep it from skipping the batches with the old numbers, the snapshot's digest included the format,
  so the same snapshot counted as another. The empty digest of 0.3 was still accepted, and its batches were skipped, which would have omitted keys.
- **Fix:** The digest is that of the entries again, in the same key. Each format has its own keys for its batches, so a load writes all of them again after an upgrade.
- **Test:** `tests/upgrade/test_interrupted_restore.py`
