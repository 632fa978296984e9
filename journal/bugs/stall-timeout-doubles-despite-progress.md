# Each dropped connection doubled the stall timeout

- **Found by:** a model tester of the member's client.
- **How it showed:** A download that advanced on every connection idled for 4, 8, 16 and 32 s.
- **Cause:** Progress never reset the factor.
- **Fix:** Progress resets it. It has no upper limit, so that a slow response eventually gets enough time.
- **Cost:** None.
- **Test:** `tests/client/test_client_slow_links.py`.
