# A rollback discarded a late update, but not the local tensors of its training

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** A training of version 1 with a wrong learning rate joined round 3. After `model rollback 2`, the member's loss stayed in the thousands
  instead of 0.8. Conversely, a training whose update was applied after a rollback to its base was reverted.
- **Cause:** The client assumed that the training of version v is in round v + 1.
- **Fix:** It records the rounds of its last 500 late updates (`client/lineage.py`). It skips a training in a discarded round, and the versions
  that it loaded while that update was pending.
- **Cost:** One more durable write per late update.
- **Test:** `tests/torch/test_torch_release_tensors.py`: `test_a_rollback_reverts_a_late_training_in_a_discarded_round` and the one after it.
