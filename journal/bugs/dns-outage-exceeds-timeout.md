# A DNS outage made calls exceed their timeout

- **Found by:** a model tester of the member's client.
- **How it showed:** `fetch_model(timeout=1)` ended after 10 s.
- **Cause:** The name was resolved in the calling thread, which no socket timeout limits.
- **Fix:** A call with a timeout connects on a daemon thread, and waits only until its deadline.
- **Cost:** One thread per new connection of such a call.
- **Test:** `tests/client/test_client_slow_links.py`.
