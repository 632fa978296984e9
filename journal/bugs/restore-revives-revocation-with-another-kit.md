# A restore revived a credential that was revoked with another kit or through the HTTP API

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The credential was accepted by the restored deployment.
- **Cause:** Only the kit in use recorded the revocation.
- **Fix:** Partial. Named kits in `credentials/`, and copies of an administrator kit on the same machine, write to the
  original's record. Every backup and access command saves the servers' current list.
- **Second attempt:** A restore first saves the list of the old servers, if one is ready. If they refuse its kit, it records that credential as
  revoked. That covers a rehearsal and a restore that precedes their stop, and is kept. It fails in the case that backups exist for: a
  minority answers no authenticated request, and a lost disk none at all.
- **Rejected:** Recording every revocation in the user's state directory would also cover copies, but hides state
  outside the directory that operators are told to keep. Refusing a revocation that reaches no deployment directory leaves a leaked
  credential valid now, to protect a restore that may never happen.
- **Remainder:** Once the servers are lost, the backup and the directory are byte for byte the same with and without the revocation, so a
  restore that refuses this credential must refuse all.
- **Third attempt:** It does [refuse all](../superseded-servers.md), unless it has sealed the old servers and has their final list. Members get 503 until the
  operator confirms the list, and named credentials are replaced.
- **Test:** `tests/admin/test_superseded_servers.py::test_restore_without_the_final_access_list_fails_closed` and
  `test_list_of_a_deployment_before_an_earlier_restore_is_not_final`
