# Overlapping runs of the Opacus example each spent the whole budget

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** 15 updates were applied for a budget of 8.
- **Cause:** The history was read before the loop took its lock.
- **Fix:** `reserve_steps` reads it in the loop's body.
- **Cost:** None.
- **Test:** `tests/examples/test_python_examples.py::test_the_opacus_example_spends_its_budget_once`
