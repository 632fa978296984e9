# A promotion said that a retired challenger trains

- **Found by:** a tester of the operator's commands.
- **Symptom:** `models promote` printed "NAME trains until it is retired" for a retired or paused challenger.
- **Cause:** The sentence was unconditional.
- **Fix:** It is printed only for a model that is training.
- **Test:** `tests/models/test_challengers.py::test_promotion_does_not_say_that_a_retired_challenger_trains`
