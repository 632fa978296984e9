# Rows that a member masked through an older view were uploaded

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** A member reset its own customers' embedding rows through a DLPack or ctypes view, and their raw gradients
  were published.
- **Cause:** The recorder inferred from a storage's reference count that no view existed. A write through such a view
  changed the copy-on-write snapshot too.
- **Fix:** The snapshots are removed. Every parameter gets a checksum before and after each step. The checksum for
  accelerators was a plain sum, which missed permutations; it now multiplies each word by a key for its index.
- **Cost:** CPU time for large tensors: see [the recorder](../gradient-recorder.md#cost).
- **Test:** `tests/torch/test_torch_recorder_writes.py::test_a_write_through_an_earlier_dlpack_view_sends_the_change`
