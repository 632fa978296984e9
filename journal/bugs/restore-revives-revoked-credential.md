# A restore revived a revoked administrator

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The server crashed just after `credential revoke` had printed its result. The repeated command got 404,
  and the credential worked again after a restore.
- **Cause:** `roster.json` was written only after the revocation, by two more requests, and never with a read-only kit.
- **Fix:** The hash is added to the kit's `record.json` before the request is sent, and rotated hashes after the
  confirmation. A restore removes these hashes last. Requests that are certain to be refused are not recorded. A
  read-only kit uses the user's state directory, and a record that cannot be written does not prevent the revocation.
- **Rejected:** Removing a hash after a refusal could remove one that a parallel command had confirmed.
- **Cost:** A restore applies a revocation whose command failed without an answer; it names those affected.
- **Test:** `tests/admin/test_restore_records.py::test_interrupted_revocations_survive_a_restore`, and the three tests
  of refused revocations, read-only kits and damaged records there
