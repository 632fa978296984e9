# An upgrade during a sealed move stopped the deployment permanently

- **Found by:** a model tester of the operator's tools.
- **Symptom:** 0.3.0's `move finish` was interrupted after the seal, and the servers were upgraded. None became ready, so neither
  `move finish` nor `move abandon` worked. A single server could not return to 0.3.0 either.
- **Cause:** The seal refused the migration's transaction, and every route that ends the seal needs the migration.
- **Fix:** The migration passes the seal. It changes no training state of format 3, the first that has moves.
- **Cost:** None.
- **Test:** `tests/upgrade/test_sealed_move.py`
