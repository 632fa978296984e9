# `model replace` accepted a model that stopped all uploads, and refused the way back

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With 800 MB free, a 48 MB model replaced one of 16 kB. Its reserve of 969 MB refused every update, and also the small model.
- **Cause:** The upload was checked against the reserve of the current model.
- **Fix:** The model is stored only where its own reserve remains. While it is received, the smaller of the two reserves applies.
- **Cost:** None.
- **Test:** `tests/storage/test_disk_space.py::test_replacement_is_checked_against_the_reserve_of_the_new_model`
