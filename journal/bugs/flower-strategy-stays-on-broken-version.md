# `FairStrategy` never restored a version on which every `fit` failed

- **Found by:** a model that tested the Flower connectors, with Flower's server and three client processes.
- **Symptom:** Every client reported a NaN loss and a failed `fit`, and the broken weights stayed for all later rounds. If `fit` returned
  NaN instead, the next round restored the good version.
- **Cause:** `aggregate_fit` returned before the aggregator saw the evaluations, when it had no result, or a failure with
  `accept_failures=False`. `FairMessageStrategy` did not.
- **Fix:** Such a round runs without updates, so it either restores the good version or keeps the weights.
- **Cost:** It counts as a version of the aggregator.
- **Test:** `tests/flower/test_flower_policy.py::test_strategy_restores_a_version_on_which_training_fails`
