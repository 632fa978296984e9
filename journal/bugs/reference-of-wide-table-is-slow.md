# A reference of a wide table of few customers took over a minute

- **Found by:** a review of the [detection of codes](one-customers-repeated-value.md), which caused it.
- **Symptom:** 1,000 rows of 60 customers with 1,000 whole-number attributes took 76 s, in the member's loop.
- **Cause:** For each candidate value, the rows were sorted once with each of up to 64 other columns.
- **Fix:** One order of the rows serves all of those columns. 100 such columns take 0.5 s, and the time is linear in the columns.
- **Test:** `test_wide_table_of_few_customers_is_not_sorted_for_each_pair_of_columns`.
