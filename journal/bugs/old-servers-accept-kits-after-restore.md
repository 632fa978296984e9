# After a restore, old servers that still run accept the same kits

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Both deployments accepted a member's kit, so its updates could go to the one that the operator had given
  up.
- **Cause:** A restore copies the authority and the credentials, so that members need no new kits, and cannot reach
  servers that it assumes lost.
- **Fix:** **Not fixed.** The deployments never mix: servers compare deployment IDs, and a Python client that has read
  the restored deployment's status refuses the old certificates. A member that reaches only old servers cannot learn of
  the restore from anyone. Step 1 of the manual, stopping them, remains necessary.
- **Rejected:** Considered, and not built. Stopping the old servers from the restored ones would let a rehearsal stop
  production, and misses those that are cut off. Refusing a restore while old servers answer forbids rehearsals, and
  misses those that return later. New credentials for all members would not invalidate the old ones on the old servers.

**Test,** expected to fail: `tests/known_issues/test_open_server_bugs.py::test_old_servers_acknowledge_no_update_after_a_restore`
