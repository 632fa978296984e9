# Absent members with inputs of their own counted as similar, and got no stand-in

- **Found by:** three testers, of fairness, of stand-ins at full size, and of several models.
- **How it showed:** The reason was `similar_member_attends`, although no present member had such rows.
  - Four of 20 members lay 6 standard deviations from the others in one of 500 columns. Their AUC on the release fell from 88 to 53.
  - They had region code 2, and the others 0, 1, 3 and 4. It fell from 89 to 52.
  - A column was 5 for the absent member and 0 for the others, and one present member claimed 5,000.
- **Cause:** Similarity was one distance over all columns' means. Hundreds of columns hide one, the mean of codes says nothing, and a column with
  two nonzero moments was scaled by their mean.
- **Fix:** A similar member must also cover half of the absent member's quantiles in every column. A repeated value needs an equal one, since it may be
  a category, and any other must lie in the member's range. No third member affects that test. The scale is the lower median.
- **Options:** Overlapping ranges alone accept code 2 for a member with codes 1 and 3, and shifts of up to 3.7 standard deviations.
- **Cost:** A column in which each member has its own constant makes all members distinct. Samples of one distribution fail the test in up to 1 of 9,000 columns with 64 rows,
  and in none of 28,000 with 200 rows, for each of ten distributions. Ten codes from 1,000 up, which the quantiles round, fail it in 0.5% and 0.01%.
- **Tests:** `tests/tensors/test_stand_in_selection.py`.
