# The recorder aborted a member that used its model in two threads

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** SIGABRT in `COWDeleter.cpp` when a thread pool scored with an LSTM, or a thread saved a checkpoint.
- **Cause:** The recorder left large parameters copy-on-write, and PyTorch's materialization is not thread-safe.
- **Fix:** The snapshots are removed.
- **Failed or rejected:** Counting threads at each step was rejected, since a pool may start afterwards. The test checks
  the cause, because the abort is a race.
- **Cost:** See [the recorder](../gradient-recorder.md#cost).
- **Test:** `tests/torch/test_torch_recorder_writes.py::test_no_parameter_is_moved_or_made_copy_on_write`
