# Footers and page titles were scored as transactions

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** A workbook of 200 transactions that ended with `Confidential` got 202 scores. A title that was repeated on every page counted too.
- **Cause:** Only a row with too few cells was refused, and a spreadsheet pads every row.
- **Fix:** A repetition of a title is skipped. A mostly empty row is refused if it starts with another kind of text than the first 1,000 records have in that column. A record that has only its ID passes.
  The same sample shows records above the header, and rows that two stray quotes have merged into one cell. Both were dropped silently.
- **Test:** `tests/tables/test_table_records.py`
