# A row of totals was counted as a transaction

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** One member's row of sums made a published standard deviation 2,587 instead of 50, and the result is final. A last record of the merchant `TOTAL` was refused.
- **Cause:** Only the last three rows were tested, and only for a few exact labels.
- **Fix:** Every row is compared with the sums of the preceding, the following and all other rows. It is refused if at least half of its numbers match, and one more sign excludes chance:
  a label, words where the other rows start with a code, an empty cell in a column that 99% of the rows fill, a large and precise sum, or a position at an end of the table.
  A footer is also refused if it holds a mean, or has a number, many empty cells, and a label or no first cell. A word such as `ACH` among codes is not enough.
- **Rejected:** More labels, since they depend on the language. A match alone: counts such as 1, 1, 1, 3 match by chance. With only labels and empty cells as signs, 17 of the 300 damaged tables passed.
  Accepting an empty cell as the sign for any match refused 147 of 3,000 reads of tables without totals, mostly of signed integers. The final rule refuses 11, of which ten read one table of six rows whose merchant is `TOTAL`.
- **Limit:** An unlabelled subtotal of a few small integers, in a row without an empty cell, is indistinguishable from a record. A DataFrame is not tested.
- **Test:** `tests/tables/test_table_records.py`. In 2,500 seeds of each property, no table of records was refused, and no summary was counted.
