# `FairAggregator` reordered its weights, and rejected deltas with local tensors

- **Found by:** a model tester of the clients and connectors.
- **How it showed:** After `load`, `weights` was in sorted order instead of the caller's. A delta from
  `record_update(local_tensors=...)` was rejected for missing tensors.
- **Cause:** The file did not keep the order. `DeltaView` ignored `Delta.local_names`, and required frozen tensors too.
- **Fix:** The file lists the names in order, and omitted local and frozen tensors are zeros, as in an upload.
- **Cost:** None. Earlier files still load in sorted order.
- **Test:** `tests/in_process/test_aggregator_interface.py`.
