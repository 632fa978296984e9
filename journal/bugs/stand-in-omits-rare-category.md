# A stand-in never saw a rare category, where the fraud was

- **Found by:** A tester of the fairness method.
- **Symptom:** Nearly all fraud was in wire transfers, a flag on 2% of the rows. Four absent members of 20 had a stand-in, and their AUC on the release fell by 6 to 11 points.
- **Cause:** A value on under 3% of the rows was in no quantile, so no synthetic row had it.
- **Fix:** Such values replace up to a quarter of the copies of the column's most frequent quantile, and so are drawn for a sixteenth of the rows.
  An input has at most its 16 most frequent ones, so that a drawn row of many one-hot columns has about one.

| Seed | Fall before, in points | Fall after |
|---|---|---|
| 0 | 5.9 | 0.0 |
| 1 | 5.9 | 2.4 |
| 2 | 11.1 | 0.3 |

Each run had one server, 100 rounds, and a departure in round 40. Nothing was tuned on them.

- **Rejected:** A second tensor of rare values. During a rolling upgrade, an earlier worker would refuse the file; in the metadata, it would draw other rows than
  those of the stored targets.
- **Discloses more:** That at least 4 of the sampled rows share a value: exactly for a whole number below 100, and otherwise to three significant bits.
  The format is unchanged.
- **Cost:** The mean of such a column's quantiles is too high by up to a sixteenth of the value, which the selection of similar members sees.
- **Remaining:** The tail of a continuous amount, a category on under 4 of 1,000 rows, and the exact value of a rare code from 100 up.
  `test_reference_covers_the_highest_percent_of_an_amount` is expected to fail.
- **Tests:** `test_rare_categories_are_drawn_but_no_rare_amount_is_exact`, `test_a_drawn_row_of_many_rare_flags_has_about_one`.
