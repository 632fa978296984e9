# `model replace` could return before the server served the new model

- **Found by:** a full test run, in which `test_flip_in_a_scratch_file_does_not_change_the_model` failed.
- **Symptom:** A request without retries, right after the command, was sometimes refused a connection.
- **Cause:** The command ended when the status had the new version. The workers can answer that just before they restart with the new schema.
- **Fix:** The command also waits for the model's headers, which only a restarted worker sends.
- **Cost:** One request. The other servers may still be restarting their workers, and clients retry those.
- **Test:** `tests/admin/test_model_replacement.py::test_new_model_is_served_when_the_command_returns`
