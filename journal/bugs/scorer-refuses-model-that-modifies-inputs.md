# A model that modifies its inputs got no scorer

- **Found by:** a tester of the clients.
- **Symptom:** With `x -= mean` in `forward`, the export failed because "the ONNX model's logits differ from the module's", and blamed randomness or a branch.
- **Cause:** Each call of the model changed the stored rows, which are the caller's own if they are float32 tensors. So every call scored other values.
- **Fix:** `ScoringModule` passes copies.
- **Test:** `test_model_may_modify_its_inputs`.
