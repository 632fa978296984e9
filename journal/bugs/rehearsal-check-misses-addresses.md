# A rehearsal passed its check at addresses that members may have

- **Found by:** a model tester of the operator's tools, from reading. Reproduced with real processes.
- **Symptom:** [The check](rehearsal-captures-members.md) accepted `localhost` for `127.0.0.1`, the address of an earlier real restore, and any address
  while the deployment's servers were paused.
- **Cause:** It compared URLs as written, a restore did not record its own addresses, and a handshake that timed out counted as a stopped server.
- **Fix:** It compares every name in the new certificate: the host and the loopback names. Members refuse the certificate under any other alias.
  A restore that finds no ready server records its addresses. A server that accepts a connection and does not answer counts as running.
- **Rejected:** Recording every restore's addresses forbids repeating a rehearsal. Counting an unreachable server as running forbids a real restore to
  earlier addresses, and still misses one that is restarting.
- **Remainder:** A rehearsal that was prepared while no server could be reached had the same inputs as a real restore, and was accepted at any address.
- **Replaced in 0.5:** [A rehearsal has its own authority and kits](../superseded-servers.md), so it needs no such handling.
- **Test:** `tests/admin/test_superseded_servers.py::test_rehearsal_shares_nothing_with_its_source`
