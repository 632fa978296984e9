# A reference had the year 1792

- **Found by:** a review of the rounding of continuous inputs.
- **Symptom:** For a column of the years 2012 to 2024, one of 16 quantiles was 1792, which is 96 standard deviations below every row. Air pressures near 1,013 gave 896. A stand-in's rows are drawn from the quantiles.
- **Cause:** A rare value keeps three significant bits, however narrow its column is.
- **Fix:** It is omitted if that moves it by more than a quarter of the column's range. That never happens if the range includes 0, as after standardization. The effect on stand-ins was not measured.
- **Test:** `test_rare_value_is_not_rounded_far_outside_a_narrow_column`.
