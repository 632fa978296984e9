# `publish` refused genuine amounts with a heavy tail

- **Found by:** a comparison with 0.5.0, which published them.
- **Symptom:** 10-15% of columns with a Pareto tail of index 1.1 were refused, although no member had made an error.
- **Cause:** The [limit on a minority's share of the variance](extreme-value-distorts-statistics.md) was 10 times the others' standard deviation for every column.
  The largest draw of such a tail is t times the next with a probability near 1 / t, at any row count.
- **Fix:** The limit is 100 if the other members show a heavy tail: their variance exceeds 3 squared means, and their own variances differ by a factor of 2.
  It stays 10 for a member whose sum is too large for a few extreme values, as after a wrong unit.

Refused columns of 400, in percent, for 5 members of about 200 or 3,000 rows and 20 members of about 500, with k = 5:

| Column | Before | After |
|---|---|---|
| Pareto 1.1, also shifted or signed | 9.5-14.8 | 0.5-3.5 |
| Pareto 1.1, one member in cents | 75-92 | 71-90 |
| Signed Pareto 1.1, one member in cents | 73-93 | 33-72 |
| Gamma, normal or lognormal (σ = 1), one value that multiplies the deviation by 30 | 100 | 100 |
| Lognormal (σ = 2), the same | 100 | 3-44 |
| Gamma on 5% of the rows and otherwise 0, the same | 100 | 18-100 |
| Any of these, one value that multiplies it by 1,000 | 100 | 100 |

- **Later:** The limit [returned to 10](signed-column-hides-wrong-unit.md) for signed values and totals.
- **Cost:** In a column that looks heavy-tailed, one value can raise the published deviation up to 100 times, and can be estimated from it.
- **Rejected:** A limit that grew with both signs up to 270 refused more genuine columns of five members (3-5%), and passed more errors among 20.
  Omitting or capping the extreme member's values: the result would no longer be that of all rows.
- **Remaining:** No limit separates all such draws from errors. `test_heavy_tail_is_never_refused` is expected to fail.
- **Tests:** `test_heavy_tail_is_rarely_refused`, `test_heavy_tail_excuses_neither_an_implausible_value_nor_a_wrong_unit`.
