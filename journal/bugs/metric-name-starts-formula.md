# A metric's name could start a formula in the CSV report

- **Found by:** a tester, by reading. No spreadsheet was run.
- **Symptom:** A member's metric `x;=1+1;` went unchanged into the header. A spreadsheet that separates cells by semicolons would get a cell that starts with `=`.
- **Cause:** Only the start of a member's ID was escaped.
- **Fix:** In column names and IDs, an apostrophe follows each semicolon that precedes `=`, `+`, `-` or `@`.
- **Test:** `tests/rounds/test_visibility.py::test_metric_name_starts_no_formula_where_semicolons_separate_cells`
