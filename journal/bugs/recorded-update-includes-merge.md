# `record_update` took a merged adapter for a change of the weight

- **Found by:** a model that looked for [flag-keyed-train-override-unmerged-twice](flag-keyed-train-override-unmerged-twice.md) elsewhere.
- **Symptom:** If the block began or ended in evaluation mode, the delta of a trainable weight included its adapter. For a frozen weight,
  the error did not name that cause.
- **Cause:** Both ends of the block were read in whichever mode the module had.
- **Fix:** If an overriding module is in evaluation mode at either end, and that mode alters a changed tensor, `InvalidUpdateError` says
  to begin and end in training mode.
- **Failed or rejected:** Reading both ends in training mode. The switch adds rounding errors to frozen weights, of which only a checksum
  is kept, so it could refuse a block in which an adapter simply stays merged.
- **Cost:** In that case, two checksums of the changed tensors that have no gradient, such as buffers.
- **Test:** `tests/torch/test_torch_merged_tensors.py::test_record_update_refuses_a_merge_at_either_end`
