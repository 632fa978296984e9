# An update of a discarded version was applied after 11 restores

- **Found by:** a model tester that checked a record of requests against the promises
- **Symptom:** With `max_staleness` = 24, it changed the weights.
- **Cause:** The aggregator kept only the last 10 discarded ranges.
- **Fix:** It keeps all, since `max_staleness` has no upper limit and can be raised.
- **Cost:** About 20 bytes of checkpoint for each restore.
- **Test:** `tests/in_process/test_aggregator_releases.py`,
  `test_update_of_a_discarded_version_is_rejected_after_many_restores`.
