# A revocation left a pending credential

- **Found by:** a model tester of several models.
- **Symptom:** A revoked member that had been invited again and had joined was revoked once more. `member approve --all`
  then gave it access.
- **Cause:** `revoke_member` did nothing for a revoked record.
- **Fix:** A revocation always deletes the member's invitation.
- **Test:** `test_second_revocation_withdraws_a_pending_credential`.
