# Federated statistics

**Problem.** Members could not agree on normalization or vocabularies. Sums sent as buffers were clipped (a mean of 54.5 instead of 100.4),
and 500 category codes exceed the 2,048 bytes of the member settings.

## Where contributions are stored

| Option | Outcome |
|---|---|
| A metadata value per member | Rejected on paper: 5,000 contributions of 41 columns are 39 MB, which every backup reads in one snapshot. |
| One running total | Rejected on paper: every contribution conflicts on one key, and none can be replaced or removed at a revocation. |
| An object per member, with a record of about 150 bytes | Chosen. Backups, moves and repairs already handle objects. |

A publication first closes the request. Pooling takes seconds, so with a comparison alone, arriving contributions could restart it for ever.

Measured in one run of `benchmarks/table_statistics.py`: 5,000 members, 637,521 rows, 40 numeric columns with 20 edges and one categorical column, three
servers with two cores each, on a 32-core machine with a load of 30 to 60.

| | First request | Second, with the check against the first |
|---|---|---|
| 5,000 contributions from 8 threads, each on a new TLS connection | 129 s | 131 s |
| Publication | 13.7 s | 14.8 s |

The largest relative error against the pooled rows, in extended precision, was 6·10⁻¹⁷ for a mean and 1·10⁻¹⁶ for a variance. All 2,000 category counts were exact.
An earlier run at the lowest priority took 192 s and 17.5 s, and was stopped during the second request.

## Precision

A member sends its count, mean, the mean's rounding residual and its sum of squared deviations, all from exactly rounded sums. With values of 10¹² ± 0.01,
a rounded mean alone is off by up to 6·10⁻⁵, which enters the variance between members. With the residual, the variance is within 10⁻¹³ of the exact one.
Exact sums also make a summary independent of the order of the rows, which the fingerprints below need.

## Disclosure

- **Suppressing sparse bins** fails, because the column's count gives back what was suppressed. Bins are merged instead.
- **Keeping empty bins** was the first design. The first edge of a merged bin then shows where one member's minimum is, so empty bins are merged too.
- **Differencing.** Publishing each column once would forbid both a refresh and a histogram after the mean. Comparing contributor sets in pairs misses
  a member that changed its table, and A + B − C. Requiring every group of terms with the same results to have k members refuses a refresh in
  which one member's table did not change, although nothing isolates it. The chosen test is that the large groups' incidence matrix has full rank:
  then no combination cancels them all.
- [Dominance in the variance](bugs/extreme-value-distorts-statistics.md) is refused. Not covered: dominance in the rows, and differences in one bin or category. Noise would cover them, but the result must equal the pooled rows'.

## Tables

Of 76 variants of a CSV file, none was silently misread. Amounts such as `$1,234.50` and `(7)` were refused at first, and are now read, since ledgers have them.
Files are read with the `csv` module and openpyxl, in [one pass](bugs/label-and-id-read-from-another-table.md).
