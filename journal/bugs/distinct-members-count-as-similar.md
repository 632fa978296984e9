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
- **Cost:** A column in which each member has its own constant, such as its ID, makes all members distinct, as in nine of the real tasks. With 5,000 members, a selection took 11-13 s of a busy core.
  Samples of one distribution fail the test in up to 1 of 9,000 columns with 64 rows,
  and in none of 28,000 with 200 rows, for each of ten distributions. Ten codes from 1,000 up, which the quantiles round, fail it in 0.5% and 0.01%.
- **Tests:** `tests/tensors/test_stand_in_selection.py`.

## Effect on the benchmarks

Points of the release's worst 10%, at the end or, in the absence tasks, at their lowest. Seeds from 44100, paired with commit e91ea723, ± a standard error.
Only the selection and the rules for overdue members and valid targets differ.

| Task | Seeds | Change |
|---|---|---|
| `outages-drift-430`, `abrupt-60`, `drift-150-adamw`, `mixed-drift-150`, `tokens-150` | 5 | 0.0 |
| `varied-drift-150` | 5 | +0.1 ± 0.3 |
| `images-150` | 5 | -1.2 ± 1.3 |
| `multiclass`, `fraud`, `regional` | 3 | 0.0 |
| `drift` | 3 | -0.1 ± 0.1 |
| `long-absence` | 3 | +0.1 ± 0.1 |
| `bookings` | 6 | -1.3 ± 0.9 |
| `flights` | 3 | -1.1 ± 2.2, and -1.0 ± 0.4 in the mean of all members |
| `diamonds` | 3 | -0.3 ± 0.2 |
| `wages` | 3 | +1.9 ± 1.6 |
| `stops` | 2 | -0.7 ± 0.4 |
| `votes` | 2 | +1.1 ± 0.3 |
