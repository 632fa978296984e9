# `evaluate_classifier` tied confident rows, and scored a flag in place of the labels

- **Found by:** Model testers of the fixes for 0.4.0, and a tester of the members' clients.
- **Symptom:** Float64 sigmoids of logits near 20 gave an AUC of 0.5 instead of 0.936. With three classes and large logits, the average precision was up to
  0.025 too low. A batch `(x, flag, y)` was scored on the flag.
- **Cause:** Outputs were rounded to float32, and the log-probability of a confident row to 0. Items after the presumed labels were ignored.
- **Fix:** Float64 outputs keep their precision, and rows are ranked by log-odds. A later item is refused if, over all batches, it has class indexes that
  include 0 and differ from the labels.
- **Cost:** A batch `(x, y, flag)` needs `predict` too.
- **No fix:** Noise that `torch.fx` drew once while tracing is a constant of the graph, like any other. The scores are those of that graph.
- **Tests:** `test_float64_probabilities_near_1_do_not_tie`, `test_confident_rows_of_several_classes_do_not_tie`,
  `test_a_later_item_that_could_be_the_labels_is_refused`.
