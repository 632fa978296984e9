# A `ClientApp` could report scores of arrays in the wrong order

- **Found by:** a model tester's lead, then reproduced.
- **Symptom:** With a model file that has its own names, and no `tensor_names`, `to_numpy_ndarrays()` gave the arrays in the file's order.
  If their shapes allowed it, the evaluation of those permuted weights was accepted.
- **Cause:** The order was checked only in the reply of `@app.train`, after the evaluation had been submitted.
- **Fix:** The record notes how it is read. A call that reads the list and no name raises `InvalidModelError`, which asks for `tensor_names`.
- **Failed or rejected:** Refusing every call of `to_numpy_ndarrays` would refuse Flower's clipping mods, which pair the list with the keys.
- **Cost:** An app that relied on the file's order needs `tensor_names`.
- **Test:** `tests/flower/test_flower_ambiguities.py::test_an_evaluation_that_reads_named_arrays_by_position_needs_their_order`
