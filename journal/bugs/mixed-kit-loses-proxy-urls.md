# A kit with proxy URLs and a direct URL lost the proxy URLs

- **Found by:** a model tester of the member's client.
- **How it showed:** After the direct server was killed, the client tried only addresses that it could not reach.
- **Cause:** The status's URLs replaced the kit's if one was common.
- **Fix:** When no learned server is ready, the kit's URLs are probed too, and one that answers is kept.
- **Cost:** Up to 2 s more for such a failover.
- **Test:** `tests/client/test_client_retries.py`.
