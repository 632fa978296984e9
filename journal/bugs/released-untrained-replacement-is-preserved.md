# A stand-in preserved an untrained replacement that the operator had released at once

- **Found by:** a review of the [previous fix](replacement-during-drift-ends-stand-in.md), whose test had stopped releasing the replacement's first version.
- **Symptom:** After `model replace` with untrained weights and `model release` of that version, the stand-in never ended. It still had 32% of the step 40 rounds later, toward random outputs.
  The absent group's AUC did not suffer in that run, at 96.4.
- **Cause:** Any targets from the first version counted as proof that the replacement was trained. If that version was a release, they were stored without the comparison with the old targets.
- **Fix:** The server always makes the comparison, and stores its outcome with the targets. Only a match exempts a member from `model_retrained`.
- **Tests:** `test_absent_members_are_not_held_to_the_first_release_of_an_untrained_replacement` and `test_trained_replacement_is_preserved_while_losses_fall`, each with and without such a release.
