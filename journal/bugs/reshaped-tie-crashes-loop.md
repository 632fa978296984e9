# The member loop crashed on tied tensors of different shapes

- **Found by:** a model tester of the fix for [tied-model-refuses-supported-members](tied-model-refuses-supported-members.md).
- **Symptom:** `ValueError` for a 1x1 convolution whose kernel is a view of an embedding.
- **Cause:** The changes of a group were compared, averaged and copied in their own shapes.
- **Fix:** They are flattened, and the result takes each tensor's shape.
- **Cost:** None.
- **Test:** `tests/torch/test_torch_local_state.py::test_tied_tensors_may_have_different_shapes`
