# Allowed versions of PyTorch and onnxscript could not write a scorer

- **Found by:** a model tester of the dependencies and their public bug reports.
- **Symptom:** PyTorch 2.6 failed on BatchNorm, and onnxscript 0.3 on every model.
- **Cause:** The lower bounds had not been tested together.
- **Fix:** The extras require PyTorch 2.7 and onnxscript 0.7.2, and `update_scorer` checks the former. With all lower bounds, the export tests and the tutorial pass.
- **Tried:** With onnxscript 0.6.0, 12 of 14 export tests failed on PyTorch 2.7. With 0.7.2 and PyTorch 2.6, ONNX Runtime 1.20 to 1.32 crashed while loading an `EmbeddingBag`.
- **Cost:** A member with PyTorch 2.6 must upgrade to write scorers.
- **Test:** `tests/scoring/test_update_scorer.py::test_pytorch_that_cannot_export_is_refused_before_any_request`
