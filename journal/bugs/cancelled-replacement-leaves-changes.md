# `cluster replace --cancel` did not undo everything

- **Found by:** a model developer, by reading, and confirmed by the tests.
- **Symptom:** `listen_host` stayed `0.0.0.0`. After a replacement that 0.3.0 had prepared, the other servers' directories
  kept the cancelled address, which a restore then provisioned.
- **Cause:** The earlier `listen_host` was not recorded, and the command edited only the target's directory.
- **Fix:** The replacement's record keeps `listen_host`, and every directory gets the running machine's address.
- **Cost:** None.
- **Tests:** `test_cancellation_*` in `tests/cluster/test_replacement_commands.py`
