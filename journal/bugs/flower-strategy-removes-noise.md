# Under central differential privacy, `FairStrategy` published a round again with new noise

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** A client's mean of 16 models had two thirds of the configured noise.
- **Cause:** The strategy ignored the weights that the wrapper passed back, and restored its own.
- **Fix:** Both strategies raise `ConfigurationError` if a round's weights are not theirs.
- **Cost:** Such wrappers are unsupported. One comparison of the model per round.
- **Test:** `tests/flower/test_flower_ambiguities.py::test_the_strategies_refuse_weights_that_a_wrapper_changed`
- **First attempt:** It only raised. Flower's server then printed the error, but could not exit while its clients stayed
  connected. `FairStrategy` now disconnects them first.
