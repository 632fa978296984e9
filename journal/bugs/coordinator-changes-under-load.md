# The coordinator changed without a fault

Found by the runs of the target load on nine machines: three changes in six rounds.

A coordinator resigned after 1 s with a worse rank than another server. A stall of the metadata that all servers shared, or of its own disk, lasted longer.
Separately, a computation of over 2.25 s on its event loop counted as a failure, and each one delayed all servers' merged metadata requests.

It now resigns for those defects after 4 s, its HTTP workers confirm that it computes, and another process merges the requests.
Details: [control-process-load.md](../control-process-load.md). Tests: `tests/rpc/test_coordinator_succession.py`, `tests/server/test_busy_coordinator.py`
and `tests/server/test_metadata_monitor.py`.
