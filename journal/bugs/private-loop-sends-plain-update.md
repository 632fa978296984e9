# A private loop uploaded an earlier run's update without noise

- **Found by:** A tester of the members' clients.
- **Symptom:** A run without noise was killed after its training. The next run had `add_noise`, and sent the saved update as it was.
- **Cause:** The outbox did not record how its update was made.
- **Fix:** It records whether the update is private. A private run discards any other, and any run discards one that has a tensor which is now local.
- **Cost:** A private update that 0.5.0 left unsent has no such record, so it is discarded, and its part of the budget is lost.
- **Second fix:** A program that first called Opacus inside the loop's body was not known to be private when the outbox was sent. The PyTorch and Flower loops now
  hold a plain update if Opacus is imported, or is installed and named by an import in the program's own files, including those that are not loaded yet.
  If the first training is private, the held update is deleted. If it is plain and of the same version, that training is discarded and the held update is sent.
- **Tried:** Deleting the update at once. A plain program that imports Opacus then trained its local tensors twice for one version, which
  `test_an_interrupted_round_is_kept_or_repeated_whole` showed.
- **Rejected:** Holding whenever Opacus is installed, which would cost every plain member in such an environment a training.
- **Cost:** A plain program that imports Opacus trains once more after an interrupted upload.
- **Replaced:** [The next fix](installed-program-sends-plain-update.md) holds the update wherever Opacus is installed, after all.
- **Tests:** `test_an_unsent_update_is_discarded_if_it_discloses_more`, `test_loop_that_starts_opacus_in_its_body_discards_a_plain_update`.
