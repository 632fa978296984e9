# A paused process blocked the other users of a state directory

- **Found by:** a model tester of the member's client.
- **How it showed:** `fetch_model(timeout=2)` was still blocked after 30 s.
- **Cause:** Every download took `client.lock`, without a deadline.
- **Fix:** An unchanged mark needs no lock. Other waits end with the call's timeout, and warn after 10 s. Learned URLs
  are saved by a later call if the lock is held.
- **Cost:** None.
- **Test:** `tests/client/test_client_state_faults.py`.
