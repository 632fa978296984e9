# A failure of a named model's background tasks stopped it silently

**Found by.** A review.

**How it showed.** After an injected failure of the task that supervises its compute workers, the model published no version, and nothing was logged.
No natural cause of such a failure is known.

**Cause.** Nothing awaited the task. The default model's ends the control process, which is then restarted.

**Fix.** The loop that follows the models' records also waits for these tasks. It logs the failure, and loads the model again.

**Cost.** None.

**Test.** `tests/models/test_model_durability.py::test_model_is_reloaded_after_a_failure_of_its_background_tasks`.
