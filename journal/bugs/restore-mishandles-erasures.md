# A restore forgot an erasure, or made one wait for ever

- **Found by:** a model tester of the operator's commands.
- **Symptom:** After a rotation and one restore, a second restore brought back an erased member. A backup with an
  unfinished erasure, restored after the ID had been enrolled again, blocked that erasure, and `member erase` then left
  the new member's access.
- **Cause:** A restore overwrote the records that name the owner of a rotated credential. It enrolled members without
  the check for unfinished erasures.
- **Fix:** A restore keeps those records, writes one for a rotation since the backup, and uses the revocation's own
  transaction. It omits and names a new member whose ID is being erased. It names each member that the latest list
  lacks. `member erase` always revokes an enrolled member.
- **Rejected:** A hash of the ID and the time of enrollment would let anybody test an erased ID. Erasing every unlisted
  member would act on the truncated rosters of 0.5.0.
- **Limit:** If 0.4.0 or earlier rotated the credential, nothing links the two hashes. The restore then revokes and
  names the member, and the operator repeats the erasure.
- **Test:** `tests/admin/test_restored_erasures.py`.
