# Eight waits for a version blocked a member's training

- **Found by:** a model tester of the member's client.
- **How it showed:** An upload got 429 from one server for 100 s, without a warning.
- **Cause:** A rate-limited request never changed servers.
- **Fix:** The third 429 moves it to another server, and the wait logs the usual warning.
- **Second fix:** Waits could still fill a deployment of one server. Long polls now have slots of their own; see
  [dropped transfers](dropped-transfers-hold-slots.md).
- **Cost:** None.
- **Test:** `tests/client/test_client_retries.py`, `tests/server/test_member_limits.py`.
