# Plain tables that 0.5.0 read were refused

- **Found by:** a comparison of both readers on 3,000 generated tables in nine styles, and on 2,500 with one unusual record.
- **Symptom:** 27 of the first set were refused for a rate such as `1.085`. 51 of the second were refused for a summary, mostly a last record that lacked its ID and another cell.
- **Cause:** The fixes for [decimal marks](thousands-point-read-as-decimal.md) and [totals](totals-row-counted-as-transaction.md) ignored evidence.
  Unrequested columns could only rule the point out, and one decisive cell never sufficed. A last row was a footer by its empty cells alone, also those that most rows lack.
- **Fix:** An unrequested column with a number such as `12.75`, which is no time or date, shows the point. One decisive cell suffices if no ambiguous one ends in 0, since the writer then
  omits trailing zeros. An unlabelled footer needs a number that is the largest of its column, its mean or the row count. Columns that are nearly always empty do not count.
- **Result:** 5 and 3 of those tables are still refused, and none of the 5,500 is misread. 272 that 0.5.0 refused are read.
- **Later:** Unrequested columns [no longer show the point](industry-code-decides-decimal-mark.md), and [other statistics in a footer](median-footer-counted-as-record.md) are refused.
- **Remaining:** A column in which every number has the form `1.085`, in a table that shows no mark, needs `--decimal`: 0.5.0 guessed. A row such as `Opening balance` with
  mostly empty cells is refused on purpose. So is a record that has only a name, since no cell tells `Zed` from `Confidential`. The message says to write `NA` for a missing number,
  and a row with such a cell is never a note (`test_record_that_has_only_a_name_is_refused_until_a_cell_is_marked_missing`).
- **Tests:** `test_three_decimals_are_read_if_the_table_shows_its_mark`, `test_unusual_last_record_is_no_summary`,
  `test_last_record_with_a_word_as_id_and_no_optional_cells_is_no_summary`.
