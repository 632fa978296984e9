# One member's extreme value was disclosed, and distorted everybody's features

- **Found by:** a review of the statistics.
- **Symptom:** One value of 10⁷ among amounts near 200 set the published variance, from which it could be computed. The result was final.
- **Cause:** The rules counted members, and not their shares of the variance.
- **Fix:** `publish` refuses, and names the members to the operator, if a minority of fewer than k multiplies the others' standard deviation by over 10. The request stays open for `--replace`.
  If the other members' values are constant, the column is withheld instead.
- **Rejected:** Withholding in every case: the result is final, and the differencing check can then refuse a corrected one. A limit on a member's share of the rows: a few members hold most rows by design.
- **Cost:** Genuine extreme values must be limited before the column can be published.
- **Open:** `missing_count` and `other_count` can count the rows of fewer than k members. They follow from `row_count` and the other exact counts, so omitting them hides nothing. Test: `test_missing_count_does_not_count_one_members_rows`.
- **Test:** `tests/tables/test_pooling.py::test_variance_of_too_few_members_is_refused_with_their_ids`
