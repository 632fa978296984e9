# The client returned an older version after a newer one

- **Found by:** a model tester of the member's client.
- **How it showed:** With a slow disk, one process returned version 0 nine seconds after another had returned version 1.
- **Cause:** The high-water mark was checked before the held copy was written.
- **Fix:** The check is the last step.
- **Cost:** None.
- **Test:** `tests/client/test_client_state_faults.py`.
