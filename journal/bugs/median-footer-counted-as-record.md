# A footer with a median counted as a record

- **Found by:** a review of the [fix for plain tables](plain-tables-refused.md), which listed it as a cost.
- **Symptom:** An unlabelled last row with a median, a minimum or a standard deviation entered the statistics, and was scored.
- **Cause:** Only a footer with a largest value, a mean or the row count was recognized.
- **Fix:** A last row that lacks its first cell and another is refused if it has only numbers, and either most records have text or a third of its cells are gaps. That needs no list of statistics.
  A marked footer without such gaps is refused for a median as for a mean, unless the median is a common value.
- **Cost:** A last record that lacks its ID and all its text must be moved.
- **Limit:** A row with a record's text, or with every cell that records have, is a record unless its numbers are sums, means or medians. Nothing in the file tells it from one.
- **Tests:** `test_unlabeled_footer_with_another_statistic_is_refused`, `test_row_of_medians_without_a_gap_is_refused`, `test_last_record_without_an_id_may_have_the_usual_fee`.
