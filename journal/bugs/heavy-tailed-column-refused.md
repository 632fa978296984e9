# `publish` refused genuine amounts with a heavy tail

- **Found by:** a comparison with 0.5.0, which published them.
- **Symptom:** 10-15% of columns with a Pareto tail of index 1.1 were refused, although no member had made an error.
- **Cause:** The [limit on a minority's share of the variance](extreme-value-distorts-statistics.md) was 10 times the others' standard deviation for every column.
  The largest draw of such a tail is t times the next with a probability near 1 / t, at any row count.
- **First fix:** The limit was 100 if the other members show a heavy tail: their variance exceeds 3 squared means, and their own variances differ by a factor of 2.
  It stayed 10 for a member whose sum is too large for a few extreme values, as after a wrong unit.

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

That limit also accepted errors in ordinary skewed amounts, of which it saved almost none from a refusal. In percent of 300 columns, for the same three federations:

| Column | Genuine and refused, limit 100 | Limit 10 | One value that multiplies the deviation by 30 passes, limit 100 | Limit 10 |
|---|---|---|---|---|
| Lognormal (σ = 1.5) | 0-0.3 | 0-0.3 | 20-99 | 0 |
| Lognormal (σ = 2) | 0-0.3 | 0.3-0.7 | 58-93 | 0 |
| Lognormal (σ = 2.5) | 0.3-1.3 | 0.3-4.7 | 48-72 | 0 |
| Lognormal (σ = 1) on 5% of the rows | 0 | 0 | 2-91 | 0 |
| Pareto 1.5 | 0.7-1.7 | 1.7-2.0 | 28-76 | 0 |
| Pareto 1.1 | 1.7-3.0 | 9.7-21 | 49-69 | 0 |

- **Second fix:** The limit became 10 for every column, and the refusal names `--allow-extreme COLUMN`, which publishes the exact result of unchanged tables.
  That brought the symptom back, and `test_heavy_tail_is_rarely_refused` was deleted with it. A review of the tests found that.
- **Third fix:** The tests for a heavy tail are back, and so is that test, unchanged. The limit is 25 times the number of members in the minority, instead of 100.
  The largest value is t times the (j + 1)th with a probability near j / t, so a limit that ignores j refuses mostly for its larger minorities.

Refused columns in percent, for 5 and 12 members of 300 rows (k = 3), and 20 of 500 and 5 of 3,000 (k = 5). The first row has 2,000 columns for each, and the others 200:

| Column | Limit 10 | 25 | 25 for each member | 100 |
|---|---|---|---|---|
| Pareto 1.1, genuine | 6.8-12.6 | 2.6-5.5 | 1.6-3.6 | 0.8-2.8 |
| Pareto 1.1, one value that multiplies the deviation by 30 | 100 | 100 | 100 | 28-43 |
| Lognormal (σ = 1.5 or 2), the same | 100 | 100 | 100 | 0.5-79 |
| Pareto 1.1, one member in cents | 85-96 | 85-96 | 85-96 | 85-96 |

- **Cost:** A value that multiplies the deviation by 15 passes in 52-97% of lognormal (σ = 2) and Pareto columns. It is still always refused in gamma and lognormal (σ = 1) columns of five or more members.
- **Rejected:** A limit that grew with both signs up to 270 refused more genuine columns of five members (3-5%), and passed more errors among 20.
  Omitting or capping the extreme member's values: the result would no longer be that of all rows.
- **Remaining:** No limit separates all draws from errors, and only the member knows which it has. `test_heavy_tail_is_never_refused` is expected to fail.
- **Tests:** `test_heavy_tail_is_rarely_refused`, `test_skewed_amounts_are_published_but_excuse_no_error`, `test_confirmed_heavy_tail_is_never_refused`, `test_replacement_revocation_and_differencing`.
