# One blocked client stalled `FairStrategy` for an hour

- **Found by:** A tester of the members' clients.
- **Symptom:** With `round_timeout=3`, a round was unfinished after 45 s.
- **Cause:** `configure_fit` evaluated new clients with a constant timeout, because a strategy cannot read the server's.
- **Fix:** Such a client's proxy evaluates inside its `fit`, which receives the timeout. `DefaultWorkflow` bypasses the proxies, so there a client is evaluated after it has answered.
- **Cost:** A new client can take twice the timeout. An invalid first evaluation raises after the round's training.
- **Test:** `test_the_strategy_evaluates_a_new_client_within_the_round_timeout`.
