# A Flower client's noise separated the copies of a tied array

- **Found by:** a model, during work on the Flower strategies.
- **How it showed:** A client that adds noise to each array returned different values for the names of one tied parameter.
- **Cause:** Flower lists a shared parameter once per name, and its privacy mods add noise to each copy. The strategies
  passed the copies to the aggregator, which expects them to be equal.
- **Fix:** Both strategies replace the float arrays of a tied group with their mean, if they differ.
- **Cost:** One comparison of the tied arrays per update; the time was not measured.
- **Test:** `test_strategy_averages_the_noise_on_tied_arrays` in `tests/flower/test_flower_policy.py`.
