# Held-out rows reached a reference through a calibration or an undersampled loss

- **Found by:** a tester of the members' clients.
- **Symptom:** With held-out values near 50 and training values near 0, the top quantile was 48. The loop's body fitted a temperature on the validation rows,
  or masked them in a full batch and undersampled the negative rows. Input gradients of validation rows in training mode counted too.
- **Cause:** The step of any optimizer confirmed a batch. Once 8 rows had a gradient only at times, the loss was taken for a hinge loss, and every row counted.
- **Fix:** The exception for hinge losses is deleted. Only an optimizer with the module's parameters confirms a batch. A batch in training mode needs that too
  if its inputs require a gradient, or if another optimizer steps on a module that has its own.
- **Second fix:** A review found the rows of three more calibrations in training mode: before the first training, over several batches, and in a closure of L-BFGS.
  Once the module has an optimizer, batches now wait for its step, or for the end of the training if no other optimizer stepped last. Its first step discards the rows that another one's preceded.
  Waiting batches last until the gradients are cleared. So gradient accumulation in evaluation mode gives all its rows, and not only the last batch's, which could be too few for a reference.
- **Cost:** With a hinge loss, a member whose rows are mostly beyond the margin from its first training on sends no new reference. The loop logs that, and names `submit_reference`.
  Of accumulated batches, only the last one counts if their inputs require a gradient, or if another optimizer steps after the module's.
- **Rejected:** Requiring that step for every batch. Manual updates, optimizers of copied weights and the closures of L-BFGS would give no reference.
- **Limit:** In training mode, a backward pass through the output counts as a training unless one of those signs shows otherwise.
- **Tests:** `test_rows_of_a_calibration_or_a_saliency_map_are_not_sampled`, `test_only_rows_that_have_had_a_gradient_are_sampled_and_only_if_they_are_most`,
  `test_calibration_in_batches_or_in_a_closure_is_not_sampled`, `test_accumulated_batches_are_sampled_unless_their_gradients_are_cleared`.
