# One member changed a constant buffer, if the model also had BatchNorm

- **Found by:** a model tester of aggregation.
- **How it showed:** One member of 40 turned an index buffer [0, 1, 2, 3] into [66, 1, 2, 3], and was not named.
- **Cause:** All float buffers formed one layer, and all integer buffers another. The rules on buffers apply to a
  layer's norm, which BatchNorm made nonzero for everyone.
- **Fix:** In a new model, each buffer is its own layer, except that a module's statistics share one, and all
  `num_batches_tracked` counters another. A stored schema determines the deployment's identity and the layout of stored
  updates, so an existing model keeps its two layers until it is replaced.
- **Cost:** One more Gram matrix and step entry per BatchNorm module or other buffer; the time was not measured. One
  member can still change the batch counter of a module that the others keep in evaluation mode.
- **Test:** `tests/aggregation/test_buffer_averages.py`.
  The open case is `test_one_member_cannot_change_a_constant_batch_counter` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure.
