# Rows that had only a filled-down formula counted as transactions

- **Found by:** a tester of the members' clients.
- **Symptom:** After 2,000 transactions and 3,000 rows of `,,,0`, a scorer for an alert rate of 2% flagged 5.2% of new rows.
- **Cause:** A lone number passed for a code, and the many sparse rows lowered the typical number of filled cells.
- **Fix:** The final rows with equal empty cells are compared with the rows above. They are refused if they lack half of the cells that those usually have:
  from 2 rows on if the first cell is among them, and otherwise from 10.
- **Second fix:** A review found such rows still counted in concatenated files, and if formulas fill most columns. Ten or more equal rows are now refused anywhere,
  if they lack the first cell and another one that records usually have.
- **Cost:** Records that are sorted with such gaps last need an `NA` in the last row. So do ten equal records without the first and another cell, which 0.5.0 read:
  `,,0,atm,fee` can be either. The refusal also offers a column that is not requested, since such records may lack no number. So does each run of ten or more equal records that lack the first cell and another one.
- **Tests:** `test_equal_rows_of_formulas_are_refused_anywhere`, `test_rows_of_filled_down_formulas_are_refused`, `test_records_that_are_sorted_with_missing_values_last_are_read`.
