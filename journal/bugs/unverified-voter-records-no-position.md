# A server that votes before its first comparison records no position

- **Found by:** a model tester of the core.
- **Symptom:** With server-2 down, server-1 restarted while it could not reach server-3's `etcd_client_port`. Its data directory was copied,
  and server-3 acknowledged an upload and a revocation. With the copy put back, server-1 and server-2 served without those writes.
- **Cause:** `supervisor/service.py` awaits the first comparison before it records positions, but etcd already votes. The old disk
  therefore equals the copy in `/dev/shm`.
- **Fix:** Until the first comparison, the server advances its own position and log index after each write or election. It uses only
  etcd's status for that, and no value of the unverified database.
- **Limit:** That position is not published, so no peer can expose a machine that is reverted as a whole to such a time. After its
  reboot, it waits like any unproven disk.
- **Cost:** One read and one record for each advance, until the comparison.
- **Test:** `tests/supervisor/test_unverified_voters.py`
