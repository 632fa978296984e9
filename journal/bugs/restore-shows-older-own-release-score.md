# After a restore, the status showed a member's first score of the release

- **Found by:** a model tester of the clients.
- **Symptom:** A member last measured 55% on the release. After a restore from a backup, `own_result` in the status had its first score, 90%.
- **Cause:** The restore gives the release a new number, but the members' latest evaluations kept the old one.
- **Fix:** It renumbers them too.
- **Cost:** None.
- **Test:** `tests/releases/test_release_durability.py::test_restored_status_has_the_latest_own_evaluation_of_the_release`
