# Four ordinary CSV files were refused

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** The accounting format's zero `$-`, `TRUE` as a number, two concatenated files with byte order marks, and `$6,178` beside `12.50`.
- **Cause:** The first two were no numbers, only the first line's mark was removed, and [each column chose its decimal mark](thousands-point-read-as-decimal.md).
- **Fix:** They are read as 0 and 1, and every line loses its mark.
- **Test:** `tests/tables/test_table_reading.py::test_whole_table_decides_the_decimal_mark`, and `tests/tables/test_table_records.py`
