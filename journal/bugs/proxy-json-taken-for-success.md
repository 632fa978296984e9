# A proxy's JSON page counted as a saved evaluation

- **Found by:** a model tester of the member's client.
- **How it showed:** After status 200 with an error document, `submit_evaluation` returned, and `submit_update` raised
  `KeyError`.
- **Cause:** Any JSON was accepted.
- **Fix:** Evaluations require status 204, and other documents their identifying keys. A proxy's own 204 to an
  evaluation still looks like a server's.
- **Cost:** None.
- **Test:** `tests/client/test_client_retries.py`.
