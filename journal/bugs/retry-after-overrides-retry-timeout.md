# A proxy's Retry-After overrode retry_timeout

- **Found by:** a model tester of the member's client.
- **How it showed:** With `retry_timeout=3` and `Retry-After: 3600`, a call slept for over an hour, by reading.
- **Cause:** The timeout was checked only before the sleep.
- **Fix:** Every sleep ends with `retry_timeout`. `Retry-After` applies per server, up to 60 s, and above 5 s the other
  servers are tried.
- **Cost:** None.
- **Test:** `tests/client/test_client_retries.py`.
