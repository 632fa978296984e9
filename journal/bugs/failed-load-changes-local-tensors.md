# A failed `load_latest_model` had already replaced the local tensors

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** After a `TimeoutError`, a serving module held old shared weights with the latest local tensors.
- **Cause:** The local tensors were loaded before the download.
- **Fix:** The three loading functions download and validate first, and restore the module after any error.
- **Cost:** One more copy of the model in memory while loading.
- **Test:** `tests/torch/test_torch_release_tensors.py::test_a_failed_load_changes_nothing`
