# With tied weights, a member with a local head or with `LocalDpMod` was always refused

- **Found by:** a model tester of the fix for [one-member-unties-weights](one-member-unties-weights.md).
- **Symptom:** Every update got 422, and the loop only warned.
- **Cause:** The client sent zeros for the local name of a tied group, and `LocalDpMod` noises each array separately.
- **Fix:** If a group's changes differ, the loops send the mean of those that are not zero, which is computed from what they would have
  sent and so discloses no more. `submit_delta` gives a local name its partner's change.
- **Cost:** Tied tensors are subtracted once more.
- **Test:** `tests/torch/test_torch_local_state.py::test_a_member_may_separate_tensors_that_the_published_model_ties`
