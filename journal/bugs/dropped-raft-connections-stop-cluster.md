# With etcd 3.5, dropped Raft connections stopped every server for three minutes

- **Found by:** a model tester of the metadata.
- **Symptom:** The open connections to `etcd_peer_port` were silently dropped, as by a firewall that loses its state. New connections worked.
  All three servers answered 503, and two rounds took 168-172 s, against 7 s on etcd 3.4.
- **Cause:** 3.5 has no read timeout on the Raft streams that it dials, so it waits for TCP's keepalive. The tests ran on 3.4.
- **Fix:** Once a second, the supervisor reads the kernel's statistics of each connection that its etcd has dialled, and resets one that has
  carried no data for 5 s, which is 3.4's timeout. A connection that has uploaded a snapshot gets 60 s. Where the platform forbids
  `pidfd_getfd`, it restarts an etcd that has no leader although it reaches a majority. The tests now run on 3.5.
- **Same mistake:** The servers' pooled connections to `etcd_client_port` and `supervisor_port` each cost one request's timeout. They now have
  TCP keepalive probes, which close all of them within 7 s.
- **Rejected:** Setting `TCP_USER_TIMEOUT` on etcd's sockets. A port forward acknowledges packets although its other side is dead.
- **Cost:** etcd's idle connections for probes are reset too, and it dials them again.
- **Test:** `tests/supervisor/test_dropped_connections.py`, with and without the system call. The campaign has the kinds
  `dropped_PORT` and `long_partition`.
