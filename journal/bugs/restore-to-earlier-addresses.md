# A member ignored its kit after the deployment returned to earlier addresses

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After a move and a restore at the first addresses, the member tried only the second ones.
- **Cause:** Learned URLs hid the kit's for as long as the kit's were unchanged.
- **Fix:** When no learned server is ready, the kit's URLs are probed too.
- **Cost:** None.
- **Test:** `tests/client/test_client_retries.py`.
