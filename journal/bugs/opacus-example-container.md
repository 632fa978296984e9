# The Opacus example spent its budget again with a new copy of the kit

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** 8 updates were applied for a budget of 4, although `KIT/state` was persistent.
- **Cause:** The history was in the kit directory.
- **Fix:** It is in the state directory. A file in the kit is read until that one exists.
- **Cost:** None.
- **Test:** `tests/examples/test_python_examples.py::test_the_opacus_example_spends_its_budget_once`
