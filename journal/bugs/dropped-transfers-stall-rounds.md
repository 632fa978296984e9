# Dropped connections to `peer_port` stalled a round for 44 s

- **Found by:** a model developer, with the campaign's kind `dropped_peer_port`.
- **Symptom:** The open connections to `peer_port` were silently dropped. The next version followed after 43.8 s, when TCP gave up on a transfer.
- **Cause:** Keepalive probes cover only an idle connection. One that had sent a request waited for all of TCP's retransmissions.
- **Fix:** A pending request's connection is closed once it repeats packets and nothing was acknowledged for 7 s.
- **Rejected:** `TCP_USER_TIMEOUT`, as on `control_port`. It also expires while a busy server acknowledges but does not read.
- **Cost:** One timer for each transfer. Three such faults then stalled the rounds for at most 12.8 s, on three busy cores.
- **Tests:** `test_transfer_on_a_dropped_connection_fails_before_its_timeout` in `tests/rpc/test_streams.py`, and the `peer_port` cases of
  `tests/rpc/test_dropped_connections.py`.
