# One column was read with both meanings of the point

- **Found by:** a tester of the members' clients.
- **Symptom:** In a DataFrame, `45.000` and `1.234.567` gave 45 and 1,234,567. A `Decimal("3.125")` beside a text column with `12,50` gave 3,125. 0.5.0 did neither.
- **Cause:** Only a comma in a cell ended the default of a point, although `1.234.567` contradicts it too. Only `int` and `float` objects counted as numbers, and others were parsed as text.
- **Fix:** Any cell that needs a decimal comma ends that default, in a DataFrame's unrequested columns too. Every real number and `Decimal` keeps its value.
- **Tests:** `test_one_column_never_has_both_meanings_of_the_point`, `test_number_objects_need_no_decimal_mark`.
