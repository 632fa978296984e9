# `FairAggregator` restored the release after training had recovered

- **Found by:** a model tester's lead, then reproduced.
- **Symptom:** The policy declined a restore that would only repeat a decline. Seven rounds later, when the losses were falling again,
  the aggregator returned to the release, and discarded that progress.
- **Cause:** `should_restore` was cleared only by a round that restored. On the servers, a request names one round.
- **Fix:** Every round clears it.
- **Cost:** None.
- **Test:** `tests/in_process/test_aggregator_releases.py::test_a_declined_restore_is_not_applied_once_the_losses_fall_again`
