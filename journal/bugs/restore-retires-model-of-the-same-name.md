# A second restore retired a later model of the same name

- **Found by:** a model tester of the fixes for several models.
- **Symptom:** A restore freed a retired model's name. After the name was used again, a restore from the first directory
  retired the new model.
- **Cause:** Retirements were matched by name.
- **Fix:** The access list has each model's `added_at`, and an entry applies only to the backup's model with that time.
- **Test:** `test_restore_does_not_retire_a_later_model_of_the_same_name`.
