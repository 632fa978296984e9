# Large responses escaped the member limits and revocations

- **Found by:** model testers of the limits, of several models and of the clients.
- **Symptom:** 80 unread downloads of an 8 MiB attachment completed 130 s after the member's revocation. 600 honest
  downloads took 12 GB. An interrupted download started again from its first byte.
- **Cause:** aiohttp writes a `web.Response` after the middlewares have returned, when the slot and the revocation check
  have ended. Each request also decoded its own copy, and TLS buffered another.
- **Fix:** `control_access` writes every body of over 128 KiB itself, in blocks and with the stall timeout. Downloads of
  an attachment share one decoded copy, and resume with `Range`.
- **Rejected:** An `offset` parameter: servers of 0.5.0 would ignore it unnoticed, whereas status 206 shows that a range
  was applied.
- **Cost:** A large response has no `Layerfair-Slow` header, like a model's.
- **Test:** `tests/server/test_revoked_downloads.py`.
