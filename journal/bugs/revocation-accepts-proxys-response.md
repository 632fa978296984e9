# `member revoke` took a proxy's own status 204 for a confirmation

- **Found by:** a model tester of the operator's commands, by reading.
- **Symptom:** The command printed "Revoked", and the member kept its access.
- **Cause:** Only members' changes checked the header `Layerfair-Saved`.
- **Fix:** Every administrative change's response has that header, and `AdminSession.apply` requires it. A first fix
  checked only status 204, and a second tester showed that a proxy's 200 with JSON still passed.
- **Cost:** These commands need upgraded servers.
- **Test:** `test_revocation_that_only_a_proxy_confirms_fails`.
