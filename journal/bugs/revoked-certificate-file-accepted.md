# Servers loaded a `server.pem` that their own deployment had revoked

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a restore, the files of the old directory passed `server --check`, and all clients then refused the servers.
- **Cause:** The check covered only the issuer, the host and the expiry.
- **Fix:** It also refuses a revoked serial number, at a start and at a reload.
- **Cost:** None.
- **Test:** `tests/tls/test_certificate_revocation.py::test_servers_and_members_refuse_a_machine_from_before_a_restore`. It used
  this bug to present an old certificate to a member, and now starts the old server for that.
