# Invitations

**Problem.** Enrolling 600 members meant sending 600 lasting secrets, of which the operator kept copies.

- **Key.** Invitations are stored by member ID, not by the secret's hash. Enrolling an ID in any way then deletes its invitation in the same transaction.
  Otherwise `member add`, `member revoke` and `member approve --all` would enroll a revoked member again.
- **Approval names the credential's hash**, so a delayed request cannot approve a later redemption.
- **Restores delete every invitation.** Recording used ones in the administrator kit cannot work, since a redemption involves no such kit.
- **Concurrent redemptions.** Every audited action compares the audit count, so n concurrent ones need up to n² / 2 attempts. Each HTTP worker applies
  them one at a time. The test that invites, redeems and approves 600 members takes 9 s on one server.
- **A wrong guess.** The first version read the key of any `member_id` in the query. The test of credential leaks put a credential there and found it
  in etcd's log, which records reads too. The ID is now validated first.
