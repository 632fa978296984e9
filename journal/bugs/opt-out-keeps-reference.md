# An opt-out left the earlier reference on the servers

- **Found by:** A tester of the members' clients.
- **Symptom:** The reference stayed after `send_reference=False` or `add_noise`, with a new state directory, after `submit_reference`, and after a restore.
- **Cause:** The loop deleted it only if its own `reference.json` existed, and only after an upload.
- **Fix:** Such a loop sends the deletion at its start and in every round.
- **Cost:** One small request per round for these members.
- **Test:** `test_reference_follows_the_first_training_without_a_release_or_held_out_rows`.
