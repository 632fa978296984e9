# A small member's scorer exceeded `alert_rate`

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** With 120 rows and a rate of 0.1%, 1.8% of new rows were alerts.
- **Cause:** The threshold was just above the highest score, which 1 / (n + 1) of new rows exceed.
- **Fix:** It is extrapolated from the highest √n scores, with a formula that is unbiased for an exponential tail, and the call says so. A lighter tail gives fewer alerts, and a heavier one more.
  On the reported scores, the mean rate of 500 members was 0.06% for 120 rows and a target of 0.1%, and 0.61% for 20 rows and 1%. Nine of ten stayed below 0.16% and 1.6%.
- **Rejected:** A refusal, which would leave members with under 99 rows without a scorer at the default rate.
- **Limit:** No threshold from fewer than 1 / `alert_rate` rows can keep the rate for every distribution.
- **Test:** `tests/scoring/test_scorer_statistics.py::test_threshold_of_too_few_rows_keeps_the_expected_alert_rate`
