# `layerfair verify` failed on a model that declares its equal layers as untied, or as tied

- **Found by:** a model tester of the fixes (untied), and the test of that fix (tied).
- **How it showed:** With `layerfair.tied = []`, `verify` exited with 1 after the whole workload, and asked for the metadata that the
  file has. With declared ties, the servers refused every update of the workload, and no round closed.
- **Cause:** The replay passed no `tied_names`, and `FairAggregator` refuses ambiguous ties. The replay example in docs/reports.md
  had no way to pass them. The workload drew a separate change for each tensor.
- **Fix:** The replay takes the layers from all reports of the model, and infers no ties. The example takes the grouping as
  arguments. The workload gives equal tensors the same change.
- **Cost:** None.
- **Tests:** `test_model_with_equal_layers_is_verified_with_its_declared_ties` in `tests/verification/test_verify_command.py`, and
  `tests/in_process/test_aggregator_interface.py`.
