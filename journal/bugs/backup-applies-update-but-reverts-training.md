# A restored backup applied an update whose local training the member reverted

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** The backup held the update in its open round. After that round, the member had 3 of the model's 4 trainings.
- **Cause:** A restore renumbers the open round, and the client looked for its old number.
- **Fix:** Before a revert, the loop reads its last update's receipt, and records the round that applied it.
  A [second fix](restore-applies-update-reverts-training.md) covers earlier updates and `load_latest_model`.
- **Cost:** One more request per revert.
- **Test:** `tests/torch/test_torch_release_tensors.py::test_a_training_is_kept_if_a_restored_backup_applies_its_update`
