# `FairMessageStrategy` hid the errors of its clients

- **Found by:** a model tester of the clients.
- **Symptom:** When `@app.train` raised on every node, the run ended normally with the initial weights, and logged nothing. Flower's `FedAvg` logs each error.
- **Cause:** The strategy dropped error replies without calling the method of `FedAvg` that logs them, also in its evaluation before training.
- **Fix:** It logs each with the client's ID and the reason.
- **Cost:** In Flower's evaluation phase, an error is logged twice.
- **Test:** `tests/flower/test_flower_policy.py::test_message_strategy_logs_the_error_of_a_node`
