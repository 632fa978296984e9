# In rounds with few updates, an old round's norm limited the buffers for ever

- **Found by:** a model tester of aggregation.
- **How it showed:** After one full round without a buffer change, ten members trained BatchNorm in pairs for 40 rounds,
  and `running_mean` stayed 0.
- **Cause:** A round with so few updates that half could be dishonest was bounded by the norm of the last larger round,
  and never changed that norm.
- **Fix:** Each buffer layer keeps the latest norms of the last 4k + 1 members that attended, where k is the outlier
  limit, and their median bounds such a round. A median over all known members would let those that have left freeze the
  buffer.
- **Cost:** Up to 4k + 1 numbers of state per buffer layer. A buffer that under half of the members change stays
  unchanged in these small rounds.
- **Test:** `tests/aggregation/test_buffer_averages.py`.
