# `FairStrategy` silently dropped invalid evaluations

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** With accuracies in percent, a NaN model was never restored.
- **Cause:** The aggregator rejected them, and nothing read its rejections.
- **Fix:** Evaluations are validated on arrival, which logs, or raises at version 0. The aggregator's rejections are
  logged too.
- **Cost:** Clients that report percentages must report fractions.
- **Test:** `tests/flower/test_flower_ambiguities.py::test_the_strategy_refuses_an_invalid_evaluation`
