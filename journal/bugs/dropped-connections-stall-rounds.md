# Silently dropped connections stalled a round for 30 to 50 s

- **Found by:** a model tester of the core.
- **Symptom:** After a firewall had forgotten the established connections to `control_port`, a round stayed in
  aggregation for 31-51 s.
- **Cause:** Heartbeats moved to new connections, so no server was marked down, and the pools kept their dead
  connections. A request on one waited for TCP's retransmissions.
- **Fix:** Every connection between servers has keepalive probes that close it after 7 s, and those to `control_port`
  also `TCP_USER_TIMEOUT`. The other end's kernel answers, so a busy server is not affected. A heartbeat stream that
  stays silent while a new connection answers also discards the idle connections.
- **Options:** With the kernel's timeouts alone, two rounds took 17 s, because the timeout of a pooled connection starts
  again with its first request. Three probes would close too many connections on lossy links: by calculation, 0.7% of
  the probe series fail at 10% loss.
- **Cost:** One probe every 2 s on each idle connection.
- **Test:** `tests/rpc/test_dropped_connections.py`.
