# A member had no reference until a comparison, or never, and was not told

- **Found by:** A tester of the members' clients; the late sending was a known issue.
- **Symptom:** A member that left before its first comparison with a release had no stand-in. A Flower `ClientApp`, a client with two modules and a
  member without held-out rows sent none, and logged nothing.
- **Cause:** The reference was sent only after a comparison, and only with a loss. A missing sampler was taken for a missing training.
- **Fix:** The loop sends it after its first training, also after a model replacement, and needs no loss. A Flower client without rows logs the cause.
- **Cost:** One status request in 8 versions. Without an accuracy, the outputs are treated as values, not logits.
- **Tests:** `test_reference_follows_the_first_training_without_a_release_or_held_out_rows`, `test_flower_client_without_a_module_or_rows_logs_the_cause`.
