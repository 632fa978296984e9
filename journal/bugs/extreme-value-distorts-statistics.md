# One member's extreme value was disclosed, and distorted everybody's features

- **Found by:** a review of the statistics.
- **Symptom:** One value of 10⁷ among amounts near 200 set the published variance, from which it could be computed. The result was final.
- **Cause:** The rules counted members, and not their shares of the variance.
- **Fix:** `publish` refuses, and names the members to the operator, if a minority of fewer than k multiplies the others' standard deviation by over 10. The request stays open for `--replace`.
  If the other members' values are constant, the column is withheld instead.
- **Rejected:** Withholding in every case: the result is final, and the differencing check can then refuse a corrected one. A limit on a member's share of the rows: a few members hold most rows by design.
- **Cost:** Genuine extreme values must be limited before the column can be published.
- **Open:** `missing_count` and `other_count` can count the rows of fewer than k members. They follow from `row_count` and the other exact counts, so omitting them hides nothing. Test: `test_missing_count_does_not_count_one_members_rows`.
  Hiding one such count needs the column's `count`, a bin of its histogram and a frequency withheld too, and clients of 0.5.0 require all of them. Refusing would stop a result for one member's empty cell.
  The difference of two results in one bin has the same cause: a check needs each member's bins after the contributions are deleted, and would refuse any later result in which one new member has a rare category.
  These counts name no member and no value.
- **Attempt:** Five protections were simulated on the members' counts and means, and none was built. Each column of the table has 300 synthetic federations with lognormal row counts (σ = 1.5) and 40 columns.
  A column is incomplete at 0.1-100% of the members, on 0.1-100% of their rows, both log-uniform. Members' means vary by 0.3 standard deviations, and k is 5.

| Protection | Its cost | 5 members | 20 | 600 |
|---|---|---|---|---|
| Refuse a result with a count of fewer than k members | Refused results | 100% | 100% | 100% |
| Withhold such a column | Lost columns | 30% | 31% | 24% |
| Count those rows as present | A result's largest error, as a share of all rows (median) | 26% | 6% | 0.2% |
| Round the counts to hundreds | Such counts that are 100 or more, and so still show | 55% | 55% | 60% |
| Limit a member to a third of the mean's weight | Error of the mean in standard deviations, where one member has most rows | 0.09 (in 58% of the federations) | 0.07 (in 14%) | No such member |

  Each either loses the result or makes it differ from that of the pooled rows. Counting missing rows as present would also make `transform` refuse the table of a member that lacks the column.

- **Test:** `tests/tables/test_pooling.py::test_variance_of_too_few_members_is_refused_with_their_ids`
