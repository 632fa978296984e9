# A restored backup applied an update whose training a member still reverted

- **Found by:** a model tester of the clients.
- **Symptom:** The version had two of the member's updates, and its local tensors one training.
- **Cause:** The fix for [backup-applies-update-but-reverts-training](backup-applies-update-but-reverts-training.md) read only the last update's
  receipt, which the restore loses if the member trained after the backup. The load functions read none.
- **Fix:** The loop and the load functions read the receipts of all updates that are based on an ancestor and seem discarded, back to the first that
  is included.
- **Cost:** One request for each such update, until the loop has run again.
- **Test:** `tests/torch/test_torch_release_tensors.py::test_a_restored_update_keeps_its_training_after_lost_rounds`
