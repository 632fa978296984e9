# A stopping listener logged an `InvalidStateError`

- **Found by:** a reading of servers' logs. The trace was not kept, so the cause comes from aiohttp's source and a reproduction.
- **Symptom:** `Unhandled exception`, with an `InvalidStateError` from aiohttp. Nothing else failed.
- **Cause:** A listener gives its handlers 10 ms when it stops. The timeout cancels a future, and a handler that ends in the same iteration of the event loop resolves it without a check.
- **Fix:** The log omits that one error. Its response has been sent, and its connection is being closed.
- **Test:** `tests/processes/test_listener_shutdown.py`.
