# After a restore, old servers that still run accept the same kits

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Both deployments accepted a member's kit, so its updates could go to the one that the operator had given
  up.
- **Cause:** A restore copies the authority and the credentials, so that members need no new kits, and cannot reach
  servers that it assumes lost.
- **Fix:** [A restore seals the old servers](../superseded-servers.md), and the new ones keep sending that order.
- **Rejected:** 0.4 rejected sealing, because a rehearsal could then have stopped production. Rehearsals are now a separate command.
- **Limit:** An old majority that no new server reaches, which the failure model excludes.
- **Test:** `tests/admin/test_superseded_servers.py::test_restore_seals_running_servers_and_takes_their_final_access_list` and
  `test_lost_site_is_sealed_when_it_returns_even_after_a_move`
