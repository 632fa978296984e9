# The deep example printed candidates as versions

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** With 11 rounds, its table ended at version 12.
- **Cause:** It recorded every call of `evaluate`.
- **Fix:** It passes `evaluate_candidates=False`.
- **Cost:** None.
- **Test:** `tests/examples/test_python_examples.py::test_the_deep_example_lists_only_versions`
