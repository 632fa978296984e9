# load_best_version returned a worse version after a rollback

- **Found by:** a model tester of the member's client.
- **How it showed:** The version with loss 0.78 was returned instead of that with 0.7.
- **Cause:** A version was deleted once a later one was better, although a rollback can discard the later one.
- **Fix:** Every version of the window is kept. A test that expected no version after such a rollback now expects the
  best remaining one.
- **Cost:** `keep_best_of` copies on disk, the documented maximum.
- **Test:** `tests/client/test_client_state_faults.py`.
