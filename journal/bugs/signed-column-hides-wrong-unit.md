# A wrong unit in a signed column, or a total, was published

- **Found by:** a review of the [limit for heavy tails](heavy-tailed-column-refused.md), which caused it.
- **Symptom:** With normal values around 0 and five members whose scales were 0.7 to 1.6, one member's cents were published in 93% of columns. So was every extreme value
  of 1,800 standard deviations, and every total among 30,000 lognormal amounts in a DataFrame.
- **Cause:** A mean near 0 and dissimilar members together gave both signs of a heavy tail. The test of the sum cannot see a unit where values cancel, and a total only doubles the sum.
- **Fix:** The limit is 100 only if every member's sum is at least the norm of its values, as with values of one sign, and that of half of the others is three norms. It is 10 if the norm is half of the sum, as with a total.
  The allowance for a member's two largest values is their true bound, √2 norms.
- **Result:** All three cases are refused. Genuine Pareto columns of index 1.1 are still refused in only 2% of 200.
- **Cost:** Genuine Pareto columns with random signs are refused in 7-10% again, instead of 1-3%.
- **Replaced:** If the mean was about three times its standard error at each member, 2-3% of wrong units still passed, since their moments equal those of one extreme value.
  The limit is now [25](heavy-tailed-column-refused.md), which cents exceed among five such members.
- **Tests:** `test_dissimilar_members_excuse_no_error_in_a_signed_column_and_no_total`, `test_wrong_unit_in_a_column_with_a_small_mean_is_always_refused`.
