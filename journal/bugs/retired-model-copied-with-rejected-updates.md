# A copy of a retired model contained updates that the retirement had rejected

- **Found by:** a review of the code for several models.
- **Symptom:** `models retire` rejects the updates of a published round that is not committed. `models add --from` then copied that round's version, so rejected updates were in a model that trains (P1).
- **Cause:** An abort marks its version with `is_aborted`, which `--from` refuses. The retirement did not.
- **Fix:** The retirement marks the version too.
- **Test:** `tests/models/test_named_models.py::test_retirement_decides_every_receipt_and_keeps_the_name`.
