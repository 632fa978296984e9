# submit_update reported a refusal for a committed update

- **Found by:** a model tester of the member's client.
- **How it showed:** The acknowledgement was lost, and the credential rotated before the retry. The error was an
  `InvalidUpdateError`.
- **Cause:** Every 401 counted as proof that nothing was admitted.
- **Fix:** After a write whose outcome is unknown, a refusal of the request is a plain `AuthenticationError` or
  `ApiError` with `update_id`. That includes the same `Client`'s earlier calls with the ID. Another process's calls
  cannot be known.
- **Cost:** None.
- **Test:** `tests/client/test_client_retries.py`.
