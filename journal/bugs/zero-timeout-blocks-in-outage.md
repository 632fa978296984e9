# fetch_model(timeout=0) blocked during an outage

- **Found by:** a model tester of the member's client.
- **How it showed:** It retried for 300 s.
- **Cause:** 0 became None, which enabled the retries.
- **Fix:** It fails over, for at most 5 s without progress, and raises once every server has failed.
- **Cost:** None.
- **Test:** `tests/client/test_client_retries.py`.
