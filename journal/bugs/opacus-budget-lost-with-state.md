# The Opacus example spent its budget again after its state directory was lost

- **Found by:** a model tester of the fix for [opacus-example-container](opacus-example-container.md).
- **Symptom:** 6 updates for a budget of 3, although the kit was kept.
- **Cause:** That fix wrote the history only to the state directory.
- **Fix:** The example also writes it to a writable kit, and reads the longer one. With a read-only kit, the state must be persistent.
- **Cost:** One more small file write per round.
- **Test:** `tests/examples/test_python_examples.py::test_the_opacus_example_spends_its_budget_once[new_state]`
