# One-hot labels were scored as one row per class

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** Logits of (N, 10, 1, 1) with one-hot labels gave 90% on 10 N rows for an untrained model.
- **Cause:** Labels counted as one-hot only if the shapes were equal.
- **Fix:** That shape, and a squeezed last batch of one row, are read as one-hot. (N, 1, C) and (N, C, 1) could be one
  logit per position, and raise `ValueError` if all labels of the evaluation are one-hot.
- **Cost:** Those shapes need `predict`.
- **Test:** `tests/torch/test_torch_ambiguous_outputs.py::test_one_hot_labels_are_never_scored_as_rows`
