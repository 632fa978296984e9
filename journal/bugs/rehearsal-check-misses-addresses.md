# A rehearsal passed its check at addresses that members may have

- **Found by:** a model tester of the operator's tools, from reading. Reproduced with real processes.
- **Symptom:** [The check](rehearsal-captures-members.md) accepted `localhost` for `127.0.0.1`, the address of an earlier real restore, and any address
  while the deployment's servers were paused.
- **Cause:** It compared URLs as written, a restore did not record its own addresses, and a handshake that timed out counted as a stopped server.
- **Fix:** It compares every name in the new certificate: the host and the loopback names. Members refuse the certificate under any other alias.
  A restore that finds no ready server records its addresses. A server that accepts a connection and does not answer counts as running.
- **Rejected:** Recording every restore's addresses forbids repeating a rehearsal. Counting an unreachable server as running forbids a real restore to
  earlier addresses, and still misses one that is restarting.
- **Cost:** A deployment that once had a loopback address cannot be rehearsed at that port. **Still open:** a rehearsal that is prepared while no
  server can be reached has the same inputs as a real restore, so it is accepted at any address. Likewise, a real restore records its addresses only
  if the old servers and every rehearsal were stopped first. Both are cases of
  [old servers that run after a restore](old-servers-accept-kits-after-restore.md).
- **Test:** `tests/admin/test_restore_records.py::test_rehearsal_check_finds_an_alias_and_a_paused_server` and
  `test_rehearsal_is_refused_at_the_address_of_an_earlier_restore`

**Test of the open part,** expected to fail: `tests/known_issues/test_open_server_bugs.py::test_rehearsal_that_is_prepared_during_an_outage_receives_no_update`
