# A server that votes before its first comparison records no position (open)

- **Found by:** a model tester of the core.
- **Symptom:** With server-2 down, server-1 restarted while it could not reach server-3's `etcd_client_port`. Its data directory was copied,
  and server-3 acknowledged an upload and a revocation. With the copy put back, server-1 and server-2 served without those writes.
- **Cause:** `supervisor/service.py` awaits the first comparison before it records positions, but etcd already votes. The old disk
  therefore equals the copy in `/dev/shm`.
- **Fix:** None yet.
- **Test:** None yet.
