# A caching reverse proxy gave one member another's receipt

- **Found by:** an independent tester.
- **Symptom:** Behind an nginx with a site-wide `proxy_cache` and without the manual's `proxy_buffering off`, a member got another's cached receipt and sent no update.
  A request without a credential got a member's status, and `get_status()` stayed at version 2 while version 12 was published.
- **Cause:** Only downloads had `Cache-Control: no-store`. nginx ignores `Authorization` when it caches.
- **Fix:** Every response of the API port has that header, except the dashboard's files, which have `no-cache`.
  A review found that an old server, after a move, still rewrote a member's status without it. That has the header too.
- **Test:** `test_no_response_may_be_stored_by_a_shared_cache` in `tests/server/test_access_control.py`, and the forwarded requests in `tests/admin/test_move.py`.
