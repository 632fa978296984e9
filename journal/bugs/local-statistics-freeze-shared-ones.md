# Members with local BatchNorm statistics froze the shared ones

- **Found by:** a model tester of the clients.
- **How it showed:** The published statistics did not follow the members that shared theirs, if the others kept theirs local.
- **Cause:** A local tensor is sent as zeros, and the servers counted those as votes that the buffer is constant.
- **Fix:** An update names its local tensors in `layerfair.local`, and does not count in the averages of those buffers.
  The clients' part is [local-tensor-names-never-sent](local-tensor-names-never-sent.md).
- **Cost:** An optional metadata key. The zeros of a client that omits it still count.
- **Test:** `test_members_with_local_statistics_do_not_count_in_the_shared_ones` and
  `test_update_that_lists_a_buffer_as_local_does_not_count_in_it`.
