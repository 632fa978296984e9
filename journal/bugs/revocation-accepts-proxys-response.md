# `member revoke` took a proxy's own status 204 for a confirmation

- **Found by:** a model tester of the operator's commands, by reading.
- **Symptom:** The command printed "Revoked", and the member kept its access.
- **Cause:** Only members' changes checked the header `Layerfair-Saved`.
- **Fix:** Every administrative change's response has that header, and `AdminSession.apply` requires it. A first fix
  checked only status 204, and a second tester showed that a proxy's 200 with JSON still passed.
- **Regression:** Against servers of 0.5.0, `member rotate` then failed after it had been applied. Without the header, the command now reads
  the settings, and accepts the response if that one lacks the header too.
- **Test:** `test_revocation_that_only_a_proxy_confirms_fails`.
