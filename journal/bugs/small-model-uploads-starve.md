# A small model's uploads waited for a large model's whole burst

**Found by.** `benchmarks/models.py --parts reference`.

**How it showed.** Beside the reference load, a model of 20,000 values finished 15 to 18 rounds in 58 to 71 s. Alone, a round took under a second.

**Cause.** An HTTP worker's slots go to the upload with the most bytes processed, which for one model is the one with the fewest left.
A small model's whole update is shorter than a large one's first batch, so it came last for as long as any large upload was queued.

**Fix.** The priority is the model's size less the processed bytes. The order within one model is the same.
The benchmark [did not improve](../several-models.md#beside-the-reference-load), so this order was not the only cause of its few rounds.

**Cost.** A large model's uploads wait for a smaller model's burst.

**Test.** `tests/models/test_upload_order.py`.
