# A quantile could be one customer's exact value

- **Cause:** A value that four rows shared stayed exact, so that categories remained valid. One customer's income is in all of its rows.
- **Fix:** Only a whole number below 1,000, or a value of a quarter of the rows, stays exact. Every other quantile is rounded to a power of two
  near the gap between the quantiles.
- **Cost:** A category with an index from 1,000 up and under a quarter of the rows is replaced by another index.
- **Wrong guess:** Truncating all values, which keeps an index in range, moved a column's mean by 0.08 standard deviations. Only the largest are truncated.
- **Test:** `test_no_quantile_is_the_value_of_a_customer_with_many_rows`.
