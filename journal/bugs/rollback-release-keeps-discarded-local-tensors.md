# A release loaded with local tensors that a rollback had discarded

- **Found by:** a model tester of the fix for [rollback-keeps-broken-local-tensors](rollback-keeps-broken-local-tensors.md).
- **Symptom:** For one digest, `load_released_model` and `load_latest_model` loaded different local tensors.
- **Cause:** A member that never evaluated the release gets its latest tensors, and only `load_latest_model` checked whether those were discarded.
- **Fix:** Both make that check.
- **Cost:** One more status request in that case.
- **Test:** `tests/torch/test_torch_release_tensors.py::test_a_release_that_was_never_evaluated_gets_no_discarded_tensors`
