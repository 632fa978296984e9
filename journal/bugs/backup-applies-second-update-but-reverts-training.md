# A restored backup applied a member's second update, whose local training the member reverted

- **Found by:** a developer, from a lead in `_record_applied_update`.
- **Symptom:** A member was revoked, added again, and replaced its rejected update. A backup held the replacement in its open round.
  After the restore applied it, the member's local tensors lacked that training.
- **Cause:** The [earlier fix](backup-applies-update-but-reverts-training.md) read only the receipt of the first update ID.
- **Fix:** It reads the IDs in order, up to the first that was not rejected.
- **Cost:** One more request per rejected update, before a revert.
- **Test:** `tests/torch/test_torch_release_tensors.py::test_a_training_is_kept_if_a_restored_backup_applies_its_second_update`
