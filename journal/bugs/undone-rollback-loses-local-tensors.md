# Undoing a rollback lost local tensors

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** A member trained versions 0 to 4, and missed 5. After `model rollback 1`, one run and `model rollback 5`, it had the
  local tensors of one training, and no file held those of five. The same happened to a member that missed both rollbacks, and after
  the restore of a backup from before a rollback. A rollback that a model replacement followed reverted nothing.
- **Cause:** The fix for [rollback-keeps-broken-local-tensors](rollback-keeps-broken-local-tensors.md) derived the restored version from
  `discarded_versions`, whose joined ranges hide a rollback to a discarded version. Each revert overwrote `discarded.safetensors`.
- **Fix:** The status lists `restores`, from which the client computes a version's ancestors. It takes the tensors of its last training on
  one of them, and each revert writes its own `discarded-VERSION.safetensors`.
- **Failed or rejected:** A digest identifies the target only until the next round. Reports name it only once the round is committed.
- **Cost:** A new field in the status and, after a restore, in the record of the published version. It holds the last 100 restores; older ones
  are derived from the ranges. Members keep up to 500 more files or 1 GiB.
- **Test:** `tests/torch/test_torch_release_tensors.py`: `test_undoing_a_rollback_returns_the_tensors_that_it_discarded` and the three after it.
