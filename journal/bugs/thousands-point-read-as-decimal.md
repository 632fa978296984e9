# `5.609` was read as 5.609 in a table with decimal commas

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** The mean balance was 63.7 instead of 4,425.5, and a scorer raised 141 alerts instead of 49. Conversely, `$6,178` beside `12.50` was refused.
- **Cause:** Each column chose its decimal mark alone, and one without commas took the point.
- **Fix:** All requested columns decide the ambiguous cells together. The decisive cells must agree, and be at least two and 2% of the ambiguous ones, so that one typing error decides nothing.
  Decimal commas in a column that is not requested, or text cells in a workbook, rule out the default of a point.
- **Cost:** A table whose columns use different marks is refused if it also has an ambiguous cell.
- **Test:** `tests/tables/test_table_reading.py::test_whole_table_decides_the_decimal_mark`
