# A model that returns tiny probabilities got no scorer

- **Found by:** a model tester who had found the same clipping in the evaluation.
- **Symptom:** For a model that ends in a sigmoid, with logits around -10, `update_scorer` failed and said that the module must be deterministic. Around -20, its AUC was also 63% instead of 89%.
- **Cause:** ONNX Runtime approximates the sigmoid with an absolute error of about 1e-7, and the scorer takes the logit of that. It also clipped probabilities at 1.2e-7.
- **Fix:** The export writes the sigmoid as `1 / (1 + exp(-x))`, and probabilities are clipped at the smallest normal float.
- **Test:** `tests/scoring/test_update_scorer.py::test_model_with_tiny_probabilities_keeps_its_ranking`.
