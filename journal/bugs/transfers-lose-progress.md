# Members' transfers lost their progress

- **Symptom:** At 1 Mbit/s, a member whose process restarted every 30 to 60 s never finished a download. With silently dropped
  connections, uploads sent up to 1.38 times their size, and a lost receipt cost 120 s and a second upload.
- **Cause:** Partial downloads and upload IDs were only in memory. The server wrote a half-open connection's last 2 MiB only
  after 120 s, and forgot an upload once it was admitted. After a failure, the client awaited the server with its bytes for 0.2 s.
- **Fix:** See [members on slow links](../member-links.md).
- **Test:** `tests/client/test_resumed_downloads.py`, `tests/client/test_resumed_uploads.py`
