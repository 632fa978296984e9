# A rehearsal of a restore took members from the running deployment

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A restore to the address of an abandoned move printed "Every address is new". A returning member's update was committed there,
  and the member then refused the running deployment's lower version numbers.
- **Cause:** Members keep announced URLs, and accept any server of the authority. The restore compared its addresses only with the current ones.
  The old addresses of a finished move, a replacement or a restore had the same effect on absent members.
- **Fix:** Moves and restores record the announced URLs, and a restore also reads those in the backup's audit log. It refuses them while a
  server of the deployment completes a TLS handshake, or one of a later move or restore is ready.
- **Failed attempt:** The first fix probed only the servers of `--from` and of the backup. A second model tester passed it with the
  directory from before a move.
- **Rejected:** Refusing them always. A real restore to earlier addresses is useful, because old kits work there.
- **Cost:** A running rehearsal must be stopped before a real restore. Such a restore waits up to 10 s for each old server that does not answer. Servers that it cannot reach count as stopped,
  which leaves [that open bug](old-servers-accept-kits-after-restore.md). See also [its later gaps](rehearsal-check-misses-addresses.md).
- **Replaced in 0.5:** [A rehearsal has its own authority and kits](../superseded-servers.md), so it needs no such handling.
- **Test:** `tests/admin/test_superseded_servers.py::test_rehearsal_shares_nothing_with_its_source`
