# Tracing the `for` statement uploaded trainings before their noise

- **Found by:** a model's review, and a model tester of the clients, in an attempt to fix [slices](sliced-rounds-discard-completed-training.md)
  and [kept wrappers](resumed-iterator-uploads.md) with `sys.settrace`.
- **Symptom:** `islice` around a generator uploaded although the noise after its `yield` never ran: a cosine of 1.0000 with the private row.
  Finalizing a `yield from` wrapper uploaded later private fine-tuning. The last upload of a slice could not raise. `filter` repeated a version
  forever, and a generator of batches lost every training.
- **Cause:** With several frames around the iterator, no single body's end means that the training is complete. Uploads ran in finalizers.
- **Fix:** The tracing is removed. Only a request for the next version uploads.
- **Failed or rejected:** Further rules for unfinished generators and skipped versions addressed two symptoms, but left uploads in finalizers.
  Debuggers and coverage tools also hold the thread's only tracer, so the result depended on them.
- **Cost:** The two bugs are open again.
- **Test:** `tests/torch/test_torch_loop_bodies.py`
