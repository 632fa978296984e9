# Without a confusion matrix, the AUC of one or two fraud rows decided releases (fixed from four decimals up)

- **Found by:** a model reviewer of the [equal weights](releases-weight-members-by-rows.md).
- **Symptom:** With 24 such members of 60, a candidate that was one point better lost in 60 of 200 trials, and one that was half a point worse won in 77.
  An AUC of 0.0, which Keras and TorchMetrics return for rows of one class, counted as a score. If most members omitted the AUC, a candidate could take all others from 90 to 50 and win by its accuracy.
- **Cause:** Only the matrix gave the number of fraud rows, only NaN marked one class, and a metric that most members lacked was never compared.
- **Fix:**
  - With p fraud rows among n, an AUC is a multiple of 1 / (2 p (n - p)). `infer_balanced_sample_count` tests that for p = 1 and 2, on both scores of a comparison, or on all of a ranking.
  - An AUC of 0 beside an accuracy above 0.5 marks one class, unless a matrix, the average precision or the balanced accuracy shows two.
  - Rule 5 also counts clear falls in a preferred metric that too few members report, and the release lists those members.
- **Cost:** A measured AUC of exactly 0 beside a high accuracy, without a matrix, is taken for one class. That needs every fraud row to rank below every other row.
  A member with up to 200 rows whose two AUCs are both quarters, such as 1 and 0.5, counts as having one or two fraud rows.
- **Tests:** `test_auc_noise_without_confusion_matrices_decides_nothing`, `test_close_auc_decision_is_the_same_without_confusion_matrices`, `test_one_fraud_row_does_not_decide_without_a_confusion_matrix`,
  `test_an_undefined_auc_marks_rows_of_one_class` and `test_clear_falls_count_in_a_metric_that_most_members_omit`.

## Options

Wrong decisions among 200, with `RankedAlliance` on seeds 100-299. In the last column, 12 members of a balanced task, with 15 to 200 rows each, lose 13 points while the others gain 1.

| Rule | One point better | Half a point worse | Fall in a balanced task |
|---|---|---|---|
| With matrices | 0 | 1 | |
| All rows count | 60 | 77 | 0 |
| Presume 1% fraud | 30 | 83 | 200 |
| Multiples, with short decimals only up to 100 rows per fraud row | 0 | 8 | 0 |
| **Multiples, with short decimals up to 1,000 rows per fraud row** | 0 | 1 | 0 |
| The same, in float32 | 0 | 1 | 0 |
| The same, rounded to 4 decimals | 8 | 63 | 0 |
| The same, rounded to 2 decimals | 63 | 80 | 0 |

The 8 came from members with counts such as 101 or 402 rows, whose exact AUCs look rounded. The last rule was chosen after seeing them.

## Rounded and omitted AUCs

- **Rounded:** Without ties, the multiples are twice as far apart, so they are tried first. A member's values now share the precision of the longest one: 0.7500 had counted as two decimals.
  Of members with more fraud rows and four decimals, 0.9% are taken for ones with two, instead of 0.2%.
- **Omitted:** A member that sends no other score, and has an accuracy of 1 with either model, no longer counts toward the majority that the AUC needs. Rule 4 still protects it. Reports do not use this rule.
- **Tests:** the case with four decimals of `test_close_auc_decision_is_the_same_without_confusion_matrices`, and `test_auc_decides_if_most_members_have_no_fraud_and_omit_it`.

Wrong decisions before and after, on unused seeds from 2000. With omissions, 36 of 60 members have 30 to 200 rows and no fraud, and the model with 3 or 4 points more AUC raises 1.5 times the false alerts.

| Members send | Trials | Better candidate lost | Worse candidate won |
|---|---|---|---|
| Matrices, or exact AUCs | 200 | 0, 0 | 4, 4 |
| 4 decimals | 200 | 9, 0 | 61, 6 |
| 3 decimals | 200 | 57, 33 | 82, 93 |
| 2 decimals | 200 | 53, 53 | 83, 83 |
| No AUC, with false alerts on 0.1% of the rows | 100 | 93, 0 | 86, 0 |
| The same, on 1% | 100 | 100, 9 | 100, 0 |
| The same, on 5% | 100 | 100, 100 | 100, 100 |

## What stays open

- **Under four decimals, or as a mean over batches,** an AUC has lost the number of fraud rows. The same bytes can come from members with 40% fraud, whose changes are then real.
  With matrices, those two readings get opposite decisions in 144 of 400 trials, so any rule without matrices is wrong in one of them.
  The accuracy bounds the share of fraud by (1 - accuracy) / (1 - AUC). That was not implemented: it is four times the true share here, and useless with class weights.
- **With frequent false alerts,** a member that omits the AUC for one class sends the same bytes as one that never computes it. Presuming one class from few rows would
  take the vote from small members with another client.

Each has an expected failure in the two tests above.
