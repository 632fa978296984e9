# A workbook's zero-padded codes and IDs lost their zeros

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** The displayed code `0742` became the unpublished `742`, which lost 32 of 49 alerts, and 5,000 IDs changed.
- **Cause:** `pandas.read_excel` discards number formats.
- **Fix:** Cells are read with openpyxl. A format of zeros and literals is applied to categories and IDs, and a date has no time of midnight.
  `transform` takes an equal entry of the vocabulary first, and else its only other spelling or the cell's unformatted integer, so stored vocabularies with `742` still match.
- **Test:** `tests/tables/test_workbooks.py`, and `tests/tables/test_table_reading.py::test_stored_vocabulary_matches_the_spellings_that_earlier_releases_read`
