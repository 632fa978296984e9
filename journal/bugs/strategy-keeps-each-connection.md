# `FairStrategy` kept one update for each connection of a client

- **Found by:** A tester of the members' clients.
- **Symptom:** With one client that reconnected in every round, the server grew by more than the model's size per round.
- **Cause:** Flower's gRPC server gives each connection a new ID, and the aggregator keeps each absent member's update for 1,400 rounds.
- **Fix:** The strategy keeps at most as many disconnected IDs as clients were ever connected at once, and removes the oldest.
- **Cost:** A client that reconnects often displaces the stored updates of clients that are really absent.
- **Test:** `test_strategy_keeps_a_bounded_number_of_earlier_connections`.
