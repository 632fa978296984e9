# A delayed request made a rotated credential valid again

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The request of an interrupted `member rotate` arrived after the repeated command and a further rotation.
  The leaked credential worked again, and the current one did not.
- **Cause:** The repeated command has another request ID, and the servers accepted any hash that was not in use.
- **Fix:** The servers keep the hash of every rotated or revoked credential, and never accept it again. Backups carry
  these hashes, so a restore applies them too.
- **Rejected:** A request ID derived from the credential would let a repeated command report success for a credential
  that was replaced meanwhile.
- **Cost:** One small key for each rotation and revocation, for ever. A program cannot enroll a credential a second
  time.
- **Test:** `tests/admin/test_request_retries.py::test_retired_credential_never_becomes_valid_again`
