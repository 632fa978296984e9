# The Trainer recipe crashed after a restore of an older deployment

- **Found by:** A tester of the members' clients.
- **Symptom:** `ValueError: Seed must be between 0 and 2**32 - 1` at version 4,380,480,100, in every later run.
- **Cause:** The manual passed the version as the seed. A restore's version exceeds 32 bits 490 days after `init`.
- **Fix:** `seed=version % 2**32`.
- **Test:** `test_documented_trainer_accepts_the_version_of_an_old_restored_deployment`.
