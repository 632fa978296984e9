# Backups under a reused ID, and an administrator's downloads, were not audited

- **Found by:** a model tester of access control.
- **Symptom:** Three snapshots by two administrators gave one entry, and `GET /v1/model` gave none.
- **Cause:** The backup's ID was the request ID, so each later snapshot counted as a retry. The members' download routes
  did not audit.
- **Fix:** A snapshot is a retry only while its hold exists, with the same credential and `request_id`, or during the
  move that its credential prepared. An administrator's download of a version, release or candidate adds `model.export`.
  An export under another credential's `request_id` gets 409.
- **Cost:** Each such download writes an entry, and gets 503 while a move is sealed.
- **Test:** `tests/admin/test_audited_reads.py`
