# A cancelled rollback replaced the release

- **Found by:** a model tester that checked a record of requests against the promises
- **Symptom:** After `cluster reject-round` had cancelled a rollback, members deployed its target, and the previous
  release's weights were gone.
- **Cause:** The request added the release.
- **Fix:** The rollback's publication adds it (`coordinator/restore_effects.py`). A rollback that undoes another also
  replaces that one's release.
- **Cost:** The release changes a moment later, so `model rollback` waits for it. Its audit entry has no `new_release`.
- **Test:** `tests/releases/test_pending_requests.py`, `test_cancelled_rollback_keeps_the_release` and
  `test_rollback_that_undoes_another_replaces_its_release`.
