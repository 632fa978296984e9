# A private loop uploaded an earlier run's update without noise

- **Found by:** A tester of the members' clients.
- **Symptom:** A run without noise was killed after its training. The next run had `add_noise`, and sent the saved update as it was.
- **Cause:** The outbox did not record how its update was made.
- **Fix:** It records whether the update is private. A private run discards any other, and any run discards one that has a tensor which is now local.
- **Cost:** A private update that 0.5.0 left unsent has no such record, so it is discarded, and its part of the budget is lost.
- **Remaining:** A program that first calls Opacus inside the loop's body is not known to be private when the outbox is sent.
  `test_loop_that_starts_opacus_in_its_body_discards_a_plain_update` is expected to fail.
- **Test:** `test_an_unsent_update_is_discarded_if_it_discloses_more`.
