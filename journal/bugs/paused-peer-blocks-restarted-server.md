# A paused peer blocked a restarted server for ten minutes

- **Found by:** a model tester of the fixes for old and damaged disks.
- **Symptom:** A connected majority answered 503.
- **Cause:** The first comparison waited for one peer's hash, with a timeout that suits a large database.
- **Fix:** The request is abandoned once the member fails to answer a probe on the same port.
- **Cost:** None.
- **Test:** `tests/supervisor/test_metadata_scrubs.py`, `test_hash_of_a_paused_peer_is_not_awaited`.
