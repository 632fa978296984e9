# Only rank 0 got its default settings back

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** After a loop with `distributed=True`, the other ranks' `settings` kept the operator's values.
- **Cause:** The defaults were restored in the member loop, which only rank 0 runs.
- **Fix:** The other ranks restore theirs when their loop ends.
- **Cost:** None.
- **Test:** `tests/torch/test_torch_distributed.py::test_two_ranks_refuse_sharded_modules_and_send_the_gradient_of_all_rows`
