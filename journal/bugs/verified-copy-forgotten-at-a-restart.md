# A verified copy counts as unchecked after a restart

- **Found by:** `test_checked_copy_outvotes_a_damaged_database`, in one of three full runs of the tests.
- **Symptom:** Two intact databases cannot outvote a damaged one, and all servers wait for the operator. Nothing is
  lost.
- **Cause:** A server reported its database as verified before it saved its provenance. If it stopped in between, the
  database counted as an unchecked copy again. `retain_database` had lengthened that interval.
- **Fix:** `Scrubber._accept_database` saves the provenance first.
- **Test:** `tests/supervisor/test_provenance.py` reads the file at the moment of the report. With a temporary delay of 5 s before
  `retain_database`, the first test also shows the dispute before the fix, and passes after it.
