# A small layer never trained if the large layer before it was unchanged

- **Found by:** a model tester of aggregation.
- **How it showed:** Forty members sent zeros for a middle layer. The head, of four values, was blocked in 20 of 20
  rounds.
- **Cause:** Layers were partitioned by size alone, so the head's only possible partner was the unchanged layer, with
  which nothing merges.
- **Fix:** `partition_layers` skips the layers in which every live update is zero. Servers assign layers before they
  know those, so the coordinator uses the last set that mattered. If a small layer was blocked or merged under another
  partition than the true one, it solves the round again. The result is therefore the same after a change of
  coordinator, and in `FairAggregator`.
- **Cost:** One more solve, and Gram matrices that move between servers, in a round in which that set changes and a
  small layer needs a neighbour.
- **Test:** `tests/compute/test_unchanged_layers.py`.
