# A rollback left local tensors as the discarded rounds had trained them

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** After three rounds with a wrong learning rate and a rollback, the loss stayed above 1e5 instead of 0.68. A released version also
  loaded with the latest local tensors, not those of its scores.
- **Cause:** Members kept only the latest local tensors, and those of candidates.
- **Fix:** The loop saves those of each version's first evaluation (`client/version_tensors.py`). If its last training was in a discarded round, it
  returns to the earliest ones from the restored version on. The replaced ones are kept, and the optimizer's state is unchanged.
- **Cost:** Members with local tensors make one more request and write one more file per round, up to 500 files or 1 GiB.
- **Expired or damaged files:** A rollback beyond those silently got the oldest file, which holds discarded training. It now raises, unless
  `substitute_local_tensors=True`. A directory that is at its limits counts as having expired files, which also holds for state from 0.4.0.
- **Test:** `tests/torch/test_torch_release_tensors.py`: `test_a_rollback_reverts_the_tensors_that_its_discarded_rounds_trained` and
  `test_a_released_version_loads_with_the_tensors_of_its_evaluation`.
