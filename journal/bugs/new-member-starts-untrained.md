# A new member's local tensors started untrained

- **Symptom:** With `local_tensors=["head.*"]`, a new member's release scored 0.705 instead of 0.842, with no warning.
- **Cause:** Unsaved local tensors kept the module's random values, although the published model had trained ones.
- **Fix:** Trainable parameters and BatchNorm statistics start from the published values of the same name and shape. A rollback to before the
  member's first version takes them from the restored version.
- **Rejected:** Doing that for every local tensor would overwrite a member's own constants, such as feature scaling, which no training recovers.
- **Cost:** A member that brings a trained head passes `initial_local_tensors="module"`.
- **Test:** `tests/torch/test_torch_local_state.py::test_a_new_member_starts_its_trainable_local_tensors_from_the_published_values`
