# An industry code or one typing error made `5.609` a decimal again

- **Found by:** a review of the [fix for plain tables](plain-tables-refused.md), which caused it.
- **Symptom:** Amounts such as `45.000` were read as 45 beside an unrequested column of codes such as `47.91`, or of months such as `12.98`. In a short table, so they were beside one `12.5`.
- **Cause:** Any two decimals above 59 counted as cents, and one decisive cell sufficed if no ambiguous one ended in 0.
- **Fix:** An unrequested column never shows the point. One decisive cell does not suffice if a column mixes ambiguous numbers with integers such as `850`.
- **Failed:** Trusting a column whose integer parts vary in width. Codes without their leading zeros, such as `1.11` and `47.91`, do so too. Any other test of an unrequested column has such a counterexample.
- **Cost:** A file that is not comma-delimited needs `--decimal` if all its requested fractions have the form `1.085`, also where the point was right.
- **Tests:** `test_three_decimals_are_read_if_the_table_shows_its_mark`, `test_thousands_beside_codes_of_varying_width_are_no_decimals`.
