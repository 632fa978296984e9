# A table with an empty column was scored silently

- **Symptom:** With one empty column, a table had 117 alerts instead of 151. Renamed categories had the same effect, also in training and calibration.
- **Cause:** `Preprocessing.transform` replaced each missing value by itself, and never looked at a whole column.
- **Fix:** `preprocessing.json` records each column's share of rows without a usable value. `transform`, which every command and the tutorial's loop use,
  refuses a column without any value if independent rows would give that less than once in a million tables.
- **Failed or rejected:** Refusing every empty column would refuse single rows, and rarely filled columns. The unmodified share of 0 would also refuse a single row, so it
  counts as at least 25%. Members differ, so a member can lack a column for good, which no statistic shows: it names that column once per call. A partly empty column only gets a warning for the same reason.
- **Test:** `tests/tables/test_pooling.py::test_column_without_a_value_is_refused_unless_chance_explains_it`.
