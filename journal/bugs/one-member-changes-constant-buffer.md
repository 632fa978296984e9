# One member changed a constant buffer, if the model also had BatchNorm

- **Found by:** a model tester of aggregation.
- **How it showed:** One member of 40 turned an index buffer [0, 1, 2, 3] into [66, 1, 2, 3], and was not named.
- **Cause:** All float buffers formed one layer, and all integer buffers another. The rules on buffers apply to a
  layer's norm, which BatchNorm made nonzero for everyone.
- **Fix:** In a new model, each buffer is its own layer, except that a module's statistics share one. A first fix kept all
  `num_batches_tracked` counters in one layer, so one member could still change that of a module in evaluation mode. A stored schema determines the deployment's identity and the layout of stored
  updates, so an existing model's two layers are split each time that it is loaded (`tensors/schema_migration.py`). Buffers of one shape with
  262,144 values or more at first stayed in one layer there, because the tiling depends on that. A second split now gives them layers whose
  names start with the former layer's, which the tiling uses instead.
- **Cost:** Two more Gram matrices and step entries per BatchNorm module, and one per other buffer; the time was not measured.
- **Test:** `tests/aggregation/test_buffer_averages.py` and `tests/upgrade/test_released_schemas.py`.
