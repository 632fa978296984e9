# With invalid labels, `evaluate_classifier` scored a mask

- **Found by:** a model tester of the fix for [optional-argument-shifts-labels](optional-argument-shifts-labels.md).
- **Symptom:** With batches `(tokens, mask, labels)` and the padding label -1, a report had accuracy 0.231 instead of an error.
- **Cause:** The split with the real labels failed, so the only one left was used.
- **First fix:** A later item with as many integers as the chosen labels made the batch ambiguous. Soft labels after a binary mask still counted as
  row weights, and a perfect model scored 0.496.
- **Fix:** Splits are no longer tried, and values do not choose one. The labels are the last item that can follow the arguments of `forward`. If an
  optional argument has the size of labels, the batch is refused.
- **Rejected:** Requiring `predict` for every batch of over two items would refuse `(input_ids, attention_mask, labels)` for sequence classification.
- **Cost:** `(features, labels, row_ids)` and `(features, labels, row_weights)` need `predict` if `forward` has an optional parameter.
- **Test:** `tests/torch/test_torch_ambiguous_outputs.py::test_invalid_labels_are_not_replaced_by_a_mask`
