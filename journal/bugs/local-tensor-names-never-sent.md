# A member with local BatchNorm statistics froze the shared ones

- **Found by:** a model's review of the servers' support for local statistics, and a model tester of the clients.
- **Symptom:** Of two members, one kept `running_mean` local. The published one stayed at zero.
- **Cause:** The servers leave an update out of the averages of the buffers in its `layerfair.local` metadata, but no client wrote that key.
  The zeros counted as a vote that the buffer is constant.
- **Fix:** The PyTorch loop and `Client.submit_delta` write it. It lists only tensors of the published model.
- **Cost:** The servers learn which of the zeros are local tensors.
- **Test:** `tests/torch/test_torch_local_state.py::test_local_statistics_do_not_count_in_the_shared_ones`
