# A Flower client that kept its optimizer sent zeros after one divergence

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** Adam's moments stayed NaN in every later round.
- **Cause:** The Flower adapter had no `discard_training`.
- **Fix:** It tracks the optimizers that `fit` steps, gives the client the version again through `evaluate`, and [resets
  them](optimizer-reset.md). Other frameworks' optimizers are not reset.
- **Cost:** One more `evaluate` after a divergence.
- **Test:** `tests/flower/test_flower_ambiguities.py::test_a_kept_optimizer_trains_again_after_a_divergence`
