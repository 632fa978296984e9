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
- **Test:** `tests/tables/test_pooling.py::test_variance_of_too_few_members_is_refused_with_their_ids`
