# `model replace` waited without end for a retired model

- **Found by:** a model tester of several models.
- **Symptom:** The command, and `models promote`, printed that the model was retired every 5 s, and never exited.
- **Cause:** The retirement deletes the pending replacement, and the wait read only the published version.
- **Fix:** The wait fails once the model is retired.
- **Test:** `test_wait_for_a_replacement_ends_once_the_model_is_retired`.
