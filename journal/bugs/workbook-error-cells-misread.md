# A workbook's error cells gave a false message, or were silently missing

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** `#N/A` in an unused last column was refused as a short row. `#VALUE!`, a formula without a saved result, and the lower rows of a merged cell were missing values.
- **Cause:** pandas returned NaN for all of these, and for a short row.
- **Fix:** An error cell has its text, as in a CSV export. An unsaved formula or a vertically merged cell is refused if its column is requested.
- **Test:** `tests/tables/test_workbooks.py`
