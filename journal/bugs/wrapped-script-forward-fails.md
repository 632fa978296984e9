# A script with a wrapped `forward` stopped the loop

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** `AttributeError` for `inlined_graph`, after Accelerate had prepared a script with mixed precision.
- **Cause:** That property reads the `forward` attribute.
- **Fix:** The check reads the compiled method.
- **Cost:** None.
- **Test:** `tests/torch/test_torch_modes.py::test_a_script_with_a_wrapped_forward_is_evaluated`
