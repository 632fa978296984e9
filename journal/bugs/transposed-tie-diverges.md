# Transposed tied weights diverged

- **Found by:** a model tester of the clients and connectors.
- **How it showed:** A decoder weight was a transposed view of the encoder's. After 30 rounds, the two published tensors
  differed by 9.4% of their norm, and members reported scores of other weights.
- **Cause:** Quantization blocks cover different values of the two tensors, so their rounding differs. A buffer that
  shares a parameter's memory also gets another step than the parameter.
- **Fix:** `save_initial_model` refuses tied tensors with different strides. `init` and `model replace` refuse a
  declared tie whose values are in another order, or that joins a buffer and a parameter. Each error says how to declare
  the tensors.
- **Cost:** Such models worked with float32 updates and steps, and are now refused too. A deployment that already has
  one is not repaired.
- **Test:** `tests/tensors/test_tied_tensors.py` and `tests/torch/test_torch_tied_views.py`.
