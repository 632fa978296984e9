# After `FairAggregator.load`, releases and candidates had their tensors in another order

- **Found by:** a model tester of the clients and connectors.
- **How it showed:** `list(release.weights.values())` swapped tensors of equal shape, as did every later release.
- **Cause:** [The earlier fix](aggregator-interface-faults.md) restored the caller's order only for versions.
- **Fix:** Releases, candidates and their average are read in the saved order too.
- **Cost:** None.
- **Test:** `test_loaded_aggregator_keeps_the_order_of_tensors_in_releases_and_candidates` in `tests/in_process/test_aggregator_interface.py`.
