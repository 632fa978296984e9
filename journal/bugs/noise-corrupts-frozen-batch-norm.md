# `add_noise` corrupted the statistics of a frozen BatchNorm layer

- **Found by:** a tester of the members' clients.
- **Symptom:** After 20 rounds with noise of 0.01, a frozen backbone's variances of 0.01 were 0.007 to 0.042, and the AUC fell from 100 to 91-99.
- **Cause:** [Statistics got noise by their names](noise-corrupts-constant-buffers.md), and no training pulls those of a layer in evaluation mode back.
- **Fix:** A member abstains from the statistics of a layer with a frozen weight until one of its trainings has advanced that layer's `num_batches_tracked`.
- **Second fix:** A review found the same with a trainable weight, without one, and with a weight that is a buffer. The PyTorch and Flower loops now read the layers' modes at each call of the whole module, which no row affects.
- **Third fix:** A training whose calls the loop does not see, as of `model.forward`, a compiled module or a copy, showed no modes, and its constants still got noise.
  The default is now reversed: statistics get noise only once the layer was seen in training mode, or its counter has advanced. Without calls, the modes are read at the optimizer's steps.
  A review found that this withheld the running statistics of InstanceNorm, whose counter never advances. Its mode is now read too, but a copy's statistics are still withheld.
- **Cost, open:** A copy shows neither. If it has a BatchNorm layer in a branch that depends on the rows, the update shows the servers whether any training since the loop's start took that branch.
  A first training that diverges withholds its statistics too. The second case of `test_noised_names_do_not_show_that_no_row_reached_a_layer` is expected to fail.
- **Rejected:** The layer's mode after the body, which often ends with `eval()` or `train()`. The frozen weight alone, since a frozen backbone in training mode needs new statistics.
  The counter for every training, since it can show whether any row took a branch of the model.
- **Test:** `test_noise_reaches_no_buffer_but_batch_statistics`, `test_statistics_without_a_counter_are_withheld_if_the_weight_is_a_buffer`, `test_noise_reaches_no_statistic_of_a_trainable_layer_in_evaluation_mode`, `test_noise_reaches_the_statistics_of_a_copy_only_in_training_mode`.
