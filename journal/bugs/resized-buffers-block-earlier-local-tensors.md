# A resized local buffer prevented loading earlier local tensors

- **Found by:** a model tester of the clients.
- **Symptom:** With per-channel observers of quantization-aware training, a rollback to version 0 silently reverted no local tensor, and `load_best_model` raised.
- **Cause:** Any difference in shape counted as another model definition, also in the comparison with a release. Observers are empty before their first batch.
- **Fix:** Only a parameter's shape counts. Buffers get their earlier values if a trial shows that the module loads them, and otherwise keep their current ones.
- **Cost:** Two more loads of those buffers, only if shapes differ.
- **Test:** `tests/torch/test_torch_resized_buffers.py`
