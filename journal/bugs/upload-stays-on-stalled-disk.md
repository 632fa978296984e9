# An upload stayed on a server whose writes hung

- **Found by:** a model tester of the member's client.
- **How it showed:** It timed out after 90 s, while two healthy servers would have taken 0.1 s.
- **Cause:** A server with `disk_failing` stays ready, and the client trusted `/readyz`.
- **Fix:** `/readyz` carries `Layerfair-Disk-Failing`. A request that has stalled for 3 s leaves such a server if
  another is ready with a working disk. Refusing uploads was rejected, because a slow disk may be the only one that a
  member reaches.
- **Cost:** Older clients and `member.sh` still wait for their timeouts.
- **Test:** `tests/client/test_client_retries.py`.
