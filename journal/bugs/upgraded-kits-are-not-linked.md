# In a directory of 0.3, a restore revived members that another kit had revoked

- **Found by:** a model tester of the fixes to the operator's tools.
- **Cause:** Only a new directory got the links between kits.
- **Fix:** A command that finds its kit in a deployment directory writes a missing or dangling `origin`, and links the
  source of a move.
- **Cost:** Any command may write these files once.
- **Test:** `tests/admin/test_kits_of_earlier_releases.py`,
  `test_revocations_with_the_old_and_a_copied_kit_survive_a_restore`.
- **A copy from before that first command** names no original, and neither does a named kit outside `credentials/`. A kit whose
  links reach no deployment directory therefore also records in the user's state directory, which a restore reads
  (`test_revocation_with_a_kit_that_was_copied_before_the_upgrade_survives_a_restore`). That needs the same user and machine.
