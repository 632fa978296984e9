# The documented replay counted the zeros of local buffers

- **Found by:** a model tester of the clients and connectors, as a regression of [local-tensor-names-never-sent](local-tensor-names-never-sent.md).
- **Symptom:** Two of three members kept `running_*` local. Version 1 had a `running_mean` of 4.92, and `replay_rounds` gave 0.00.
- **Cause:** Reports omitted the local names. A comparison of all inputs of `plan_closed_round` with the report found one more omission:
  a round that drops a lost direction. The example also ignored `restore_release` without an error. `balanced_sample_count` is not
  reported, but only release decisions read it, and the report has their results.
- **Fix:** Reports have `local_buffers` and `is_direction_dropped`, which the example passes to `FairAggregator`. An anonymous report has only
  the reader's own buffers. The example takes `release_weights`, and raises without the weights that it needs.
- **Cost:** Each member with local buffers adds its ID to the round's record once more. Rounds that were published before this fix lack both fields.
- **Test:** `tests/admin/test_documented_replay.py` and `tests/in_process/test_aggregator_interface.py`.
