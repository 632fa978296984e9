# `publish` refused genuine amounts with a heavy tail

- **Found by:** a comparison with 0.5.0, which published them.
- **Symptom:** 10-15% of columns with a Pareto tail of index 1.1 were refused, although no member had made an error.
- **Cause:** The [limit on a minority's share of the variance](extreme-value-distorts-statistics.md) was 10 times the others' standard deviation for every column.
  The largest draw of such a tail is t times the next with a probability near 1 / t, at any row count.
- **First fix, since removed:** The limit was 100 if the other members show a heavy tail: their variance exceeds 3 squared means, and their own variances differ by a factor of 2.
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

- **Fix:** The limit is 10 for every column, and the tests for a heavy tail are deleted. No limit separates all draws from errors, and a genuine value does the same harm:
  the variance discloses it, and shrinks the feature. Only its member knows which it is, so the refusal names `--allow-extreme COLUMN`, which publishes the exact result of unchanged tables.
- **Cost:** The operator confirms more columns with a Pareto tail. Before, a refused column could be published only from altered tables.
- **Rejected:** A limit that grew with both signs up to 270 refused more genuine columns of five members (3-5%), and passed more errors among 20.
  Omitting or capping the extreme member's values: the result would no longer be that of all rows.
- **Tests:** `test_skewed_amounts_are_published_but_excuse_no_error`, `test_confirmed_heavy_tail_is_never_refused`, `test_replacement_revocation_and_differencing`.
