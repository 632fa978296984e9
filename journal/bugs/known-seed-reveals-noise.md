# The Trainer's seed let the operator subtract a member's noise

- **Found by:** A tester of the members' clients.
- **Symptom:** With an `add_noise` that used `np.random.normal`, the operator recovered the update to 0.06%.
- **Cause:** A Hugging Face `Trainer` seeds the global generators, in the recipe with the version.
- **Fix:** During `add_noise`, those generators have seeds from the operating system.
- **Remaining:** Opacus draws its noise inside the training, so the manual says that a `Trainer` sets the seed.
- **Test:** `test_known_seeds_do_not_determine_the_noise`.
