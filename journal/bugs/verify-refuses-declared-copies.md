# `layerfair verify` fails on a model that declares its equal layers as untied (open)

- **Found by:** a model tester of the fixes. No fix has been attempted, and it has no test yet.
- **Steps:** `init` a model with two copies of a linear layer with zero biases and `layerfair.tied = []`, which is accepted. Run
  `layerfair verify`. After the whole workload it exits with 1, checks nothing, and asks for the metadata that the file has.
  In the control (different weights), it reports no violation.
- **Cause:** `verification/replay.py`, `_create_aggregator`, passes no `tied_names`, and `FairAggregator` now refuses ambiguous ties.
  By reading, the replay example in docs/reports.md has the same omission.
- **Suggested fix (untested):** Pass `tied_names=()` and take the grouping from the report, or pass the model's declared ties.
