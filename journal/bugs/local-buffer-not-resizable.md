# The loop made buffers non-resizable

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** Quantization-aware training raised `Trying to resize storage that is not resizable` in its first forward
  pass.
- **Cause:** `Tensor.numpy` marks a storage as non-resizable for ever, and was called on every tensor under 256 KiB.
- **Fix:** Tensors of any size are read through DLPack.
- **Cost:** Not measured separately.
- **Test:** `tests/torch/test_torch_recorder_writes.py::test_a_buffer_stays_resizable`
