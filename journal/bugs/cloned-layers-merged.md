# The blocks of an `nn.TransformerEncoder` were solved as one layer

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** 17 layers instead of 37, and steps that conflicted with members in 4 modules.
- **Cause:** Without declared ties, all equal non-constant tensors counted as tied.
- **Fix:** Modules that are equal as a whole, and whose names differ only in an index, are copies. If they are tied
  after all, equal updates gave equal steps in the tests. Arrays that share memory are tied, and
  `layerfair.flower.save_initial_model` takes `tied_names`. For modules that tie only
  their weights, see [undeclared-tie-separated](undeclared-tie-separated.md).
- **Cost:** An existing deployment keeps its layers until `model replace`.
- **Test:** `tests/flower/test_flower_ambiguities.py::test_copies_of_a_block_are_separate_layers`
