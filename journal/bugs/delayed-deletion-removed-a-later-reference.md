# A delayed deletion removed a later reference

- **Symptom:** The commit of a member's `DELETE /v1/reference` times out, for example at a paused merging server. The retry succeeds, and the
  member uploads a new reference. The first transaction is then applied, and deletes the acknowledged reference.
- **Cause:** The transaction had no comparison.
- **Fix:** It compares the revision of the reference that the request has read. After a conflict, the request reads again.
- **Test:** `tests/stand_ins/test_delayed_deletion.py`
