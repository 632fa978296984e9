# A restore revived a credential that was revoked with another kit or through the HTTP API

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The credential was accepted by the restored deployment.
- **Cause:** Only the kit in use recorded the revocation.
- **Fix:** Partial. Named kits in `credentials/`, and copies of an administrator kit on the same machine, write to the
  original's record. Every backup and access command saves the servers' current list.
- **Rejected:** Recording every revocation in the user's state directory would also cover copies, but hides state
  outside the directory that operators are told to keep.
- **Cost:** **Still open:** a revocation through the HTTP API or on another machine, after the latest backup or access
  command. Only the lost servers knew of it, so no input of a restore can reveal it.
- **Test:** `tests/admin/test_restore_records.py::test_revocation_with_a_copied_kit_survives_a_restore`

**Test of the open part,** expected to fail: `tests/known_issues/test_open_server_bugs.py::test_revocation_through_the_http_api_survives_a_restore`
