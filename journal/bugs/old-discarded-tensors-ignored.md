# Without `discarded-N.safetensors`, undoing a rollback gave the reverted tensors

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** The first rollback was seen by a client that wrote only `discarded.safetensors`. After the second, the member had 1 of 6 trainings.
- **Cause:** The next evaluated file was taken for the result of a training, even across a restore.
- **Fix:** It counts only if its version descends from that training. The member otherwise gets the tensors before that training: 5 of 6.
- **Failed or rejected:** `discarded.safetensors` does not say which version it belongs to. It is never deleted, and can be copied over `local.safetensors`.
  No release wrote that file, only development commits between 0.3.0 and 0.4.0. A release lacks `discarded-N.safetensors` only beyond the documented limits,
  or if it is deleted or damaged.
- **Cost:** None.
- **Test:** `tests/torch/test_torch_release_tensors.py::test_without_the_discarded_file_an_undone_rollback_loses_one_training`
