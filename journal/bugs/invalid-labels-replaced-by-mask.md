# With invalid labels, `evaluate_classifier` scored a mask

- **Found by:** a model tester of the fix for [optional-argument-shifts-labels](optional-argument-shifts-labels.md).
- **Symptom:** With batches `(tokens, mask, labels)` and the padding label -1, a report had accuracy 0.231 instead of an error.
- **Cause:** The split with the real labels failed, so the only one left was used.
- **Fix:** A later item with as many integers as the chosen labels makes the batch ambiguous. A later item with fractions
  still counts as row weights, so soft labels after a binary mask need `predict`.
- **Cost:** `(features, labels, row_ids)` needs `predict` if `forward` has an optional parameter.
- **Test:** `tests/torch/test_torch_ambiguous_outputs.py::test_invalid_labels_are_not_replaced_by_a_mask`
