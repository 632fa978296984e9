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
- **Cost:** A restore waits up to 10 s for each set of old or rehearsed servers that does not answer.
- **Still open:** a revocation through the HTTP API or on another machine, after the latest backup or access command, once the servers are
  stopped. No fix exists: the backup and the directory are then byte for byte the same with and without the revocation, so a restore that
  refuses this credential must refuse all. It would then issue new kits from the same list, the revoked member's included.
- **Test:** `tests/admin/test_restore_records.py::test_revocation_with_a_copied_kit_survives_a_restore`,
  `test_restore_reads_unrecorded_revocations_from_running_servers` and `test_restore_does_not_revive_the_kit_that_running_servers_refuse`

**Test of the open part,** expected to fail: `tests/known_issues/test_open_server_bugs.py::test_revocation_through_the_http_api_survives_a_restore`
