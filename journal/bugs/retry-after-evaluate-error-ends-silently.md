# After an exception in `evaluate`, a retry loop ended as if it were complete

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** With `round_count=5`, a second `for` over the same iterator ended without an error after two rounds.
- **Cause:** The exception ended the generator, and an ended generator raises `StopIteration`.
- **Fix:** The iterator raises `RuntimeError`, which names the first exception and says to call `iterate_rounds` again.
- **Failed or rejected:** Restarting the loop would reset `round_count`, which may be a privacy budget.
- **Cost:** None.
- **Test:** `tests/torch/test_torch_loop_bodies.py::test_an_iterator_that_has_raised_does_not_end_as_if_it_were_complete`
