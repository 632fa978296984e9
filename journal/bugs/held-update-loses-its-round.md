# A held update that the servers had admitted was treated as unsent

- **Found by:** a review of the [fix that holds plain updates](private-loop-sends-plain-update.md), which caused it.
- **Symptom:** A program that imports Opacus was interrupted before the acknowledgement of a late update. Its next run never recorded that update's round,
  on which the choice of local tensors after a rollback depends, and logged that it discarded an unsent update.
- **Cause:** Only sending the update recorded the round.
- **Fix:** The loop requests the held update's receipt. If there is one, it records the round and deletes the file.
- **Test:** `test_a_held_update_that_the_servers_have_keeps_its_round`.
