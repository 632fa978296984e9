# The documented replay gave other weights, or raised, after ordinary operator actions

- **Found by:** a model tester of aggregation.
- **How it showed:** It silently omitted an update that was ten versions late, raised on a rollback to a version 150
  rounds old, and silently continued past a model replacement.
- **Cause:** The example fixed `max_staleness`, `FairAggregator` could not retain a particular version, and the example
  ignored `is_replacement`.
- **Fix:** The example accepts any lateness, passes the reports' rollback targets as the new `pinned_versions`, and
  raises at a replacement, whose weights no report holds.
- **Cost:** None.
- **Test:** `tests/in_process/test_aggregator_interface.py`.
