# A rollback to a backup's uncommitted version lost a local training that it includes

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** After a restore and rollbacks to versions 1 and 2, the version had two of the member's updates, and its local tensors one training.
- **Cause:** A restore renumbers an uncommitted round and its receipts, but its version also keeps the old number. The fix for
  [restore-applies-update-reverts-training](restore-applies-update-reverts-training.md) recorded only the new one, and never corrected an entry
  to the round after its base version.
- **Fix:** A receipt of a restored version counts for the version that it restores. Any differing entry is replaced.
- **Cost:** One more read of a small file per update.
- **Test:** `tests/client/test_client_lineage.py::test_update_of_a_renumbered_round_is_in_its_first_version`
