# With PyTorch 2.6 or 2.8, a scorer omitted a branch of its model

- **Found by:** a model tester of the dependencies and their public bug reports.
- **Symptom:** A model that clips extreme batches gave the logit -14 instead of 3.
- **Cause:** Those releases of `torch.onnx.export` fall back to recording the example's branch.
- **Fix:** `torch.export.export` is called first, and refuses such a model.
- **Test:** `tests/scoring/test_scorer_export.py::test_model_that_a_file_cannot_reproduce_is_refused`
