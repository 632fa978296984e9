# `FairAggregator` kept the release of a rollback that was undone

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** After `restore_version=1` and then `restore_version=9`, the release stayed at version 1.
- **Cause:** Only the servers had the rule that a rollback to a discarded version replaces a release that a rollback made.
- **Fix:** The aggregator records that release's number, and applies the same rule.
- **Cost:** One more field in saved aggregators.
- **Test:** `tests/in_process/test_aggregator_releases.py::test_undoing_a_rollback_replaces_the_release_that_it_made`
