# `cluster replace` did not revoke the certificate that the old machine used

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a renewal from another directory, such as the default one after a restore, the retired machine could still
  read all metadata.
- **Cause:** The command revoked only the serial numbers in its own directory.
- **Fix:** Servers record their name with each certificate that they use, and the administrator's status lists them
  (`used_serials`). Renewals and replacements also add theirs to the linked kits' record, for restores.
- **Cost:** One more metadata read for an administrator's status. If the deployment does not answer, the command warns, and
  revokes only what its directory knows.
- **Test:** `tests/tls/test_certificate_revocation.py::test_certificates_that_another_directory_issued_are_revoked`
