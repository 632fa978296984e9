# A killed member's forked workers kept member.lock

- **Found by:** a model tester of the member's client.
- **How it showed:** With filelock 3.20.0, every later run with `once` exited without training.
- **Cause:** Forked children inherited the lock's descriptor.
- **Fix:** filelock 4.7 is required, which closes it in children. Versions in between were not tried.
- **Cost:** A newer dependency.
- **Test:** `tests/client/test_client_state_faults.py`.
