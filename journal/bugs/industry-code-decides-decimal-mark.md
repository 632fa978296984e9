# An industry code or one typing error made `5.609` a decimal again

- **Found by:** a review of the [fix for plain tables](plain-tables-refused.md), which caused it.
- **Symptom:** Amounts such as `45.000` were read as 45 beside an unrequested column of codes such as `47.91`, or of months such as `12.98`. In a short table, so they were beside one `12.5`.
- **Cause:** Any two decimals above 59 counted as cents, and one decisive cell sufficed if no ambiguous one ended in 0.
- **Fix:** An unrequested column shows the point only if the width of its integer part varies. Neither rule applies if a column mixes ambiguous numbers with integers such as `850`.
- **Cost:** Those tables need `--decimal`, also where the point was right.
- **Remaining:** Codes without their leading zeros still show the point, if no amount is below 1,000: `test_thousands_beside_codes_of_varying_width_are_no_decimals` is expected to fail.
  So is `test_unlabeled_footer_with_a_median_is_no_record`, for the earlier fix's cost.
- **Test:** `test_three_decimals_are_read_if_the_table_shows_its_mark`.
