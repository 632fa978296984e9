# Undoing a rollback can lose local tensors (open)

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** A member trained versions 0 to 4, and missed 5. After `model rollback 1`, one run and `model rollback 5`, it had the
  local tensors of one training, and no file held those of five.
- **Cause:** The fix for [rollback-keeps-broken-local-tensors](rollback-keeps-broken-local-tensors.md). Without a file of the target's digest,
  `find_undiscarded_tensors` takes the start of the joined discarded ranges, and the second revert overwrites `discarded.safetensors`.
- **Fix:** None yet.
- **Test:** None yet.
