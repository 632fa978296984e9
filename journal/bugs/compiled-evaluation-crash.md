# `evaluate_classifier` crashed on a compiled model

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** `fullgraph=True found no compiled frames`, when a batch's outputs lay in [0, 1].
- **Cause:** The second forward pass ran under a dispatch mode, in which Dynamo skips every frame.
- **Fix:** It runs under `set_stance("force_eager")`.
- **Cost:** None.
- **Test:** `tests/torch/test_torch_ambiguous_outputs.py::test_a_fully_compiled_model_is_evaluated`
