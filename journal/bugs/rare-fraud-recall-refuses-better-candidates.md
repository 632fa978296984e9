# With very rare fraud, the noise of a recall refused better candidates

- **Found by:** a review of the release rule, with sampled scores.
- **Symptom:** Among 60 members with 0.1-0.2% fraud and no confusion matrices, 6 to 13 of 25 better candidates were "clearly worse for too many members".
- **Cause:** The servers presumed 1% fraud, so one missed row of three looked like ten of 30.
- **Fix:** A recall's denominator divides the number of fraud rows. `infer_positive_counts` presumes the median member's share, and at least each member's own denominator.
- **Limit:** If all recalls have at most six decimals, or most are averaged or include ties, the servers still presume 1%.
- **Test:** `test_fall_of_a_recall_by_two_thirds_is_clear_only_with_many_fraud_rows`.

The table counts such refusals in 100 sampled comparisons. These trials also chose the rule.

| Fraud | Recalls | Presuming 1% | Each member's own denominator | **The median share** |
|---|---|---|---|---|
| 0.1% | All rise from 30 to 36 | 60 | 0 | 0 |
| 0.2% | All rise from 30 to 36 | 14 | 0 | 0 |
| 0.2% | All rise from 75 to 81 | 8 | 0 | 0 |
| 0.2% | Ten fall from 90 to 40 | 18 | 5 | 8 |
| 1% | Six fall from 90 to 60 | 59 | 40 | 56 |
| 1% | Ten fall from 90 to 65 | 53 | 35 | 51 |
