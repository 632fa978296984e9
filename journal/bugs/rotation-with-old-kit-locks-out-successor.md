# `cluster rotate-admin` with the old kit locked out the moved or restored directory

- **Found by:** the [chains](../operator-chains.md), seed 4.
- **Symptom:** Every command with `restored/admin` got 401, and only the obsolete directory had a valid credential.
- **Cause:** The old kit, which is the default one, reaches the successor through a forwarder or at the same addresses. The
  command wrote the new credential only to that kit.
- **Fix:** It also writes it to a linked successor that had the same credential, if that directory has the ID of the deployment
  that answered. A rehearsal has another ID, and keeps its credential.
- **Cost:** None.
- **Test:** `tests/admin/test_move_chains.py::test_rotation_with_the_old_kit_reaches_the_moved_directory`
