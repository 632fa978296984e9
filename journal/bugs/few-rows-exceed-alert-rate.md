# A small member's scorer exceeded `alert_rate`

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** With 120 rows and a rate of 0.1%, 1.8% of new rows were alerts.
- **Cause:** The threshold was just above the highest score, which 1 / (n + 1) of new rows exceed.
- **Fix:** The call is refused before anything is written. The message names the number of rows that the rate needs, and the lowest rate that these rows support.
  No threshold from fewer than 1 / `alert_rate` rows can keep the rate for every distribution.
- **Tried first:** A warning, and a threshold that was extrapolated from the highest √n scores, unbiased for an exponential tail. On the reported scores, the mean rate of 500 members
  was 0.06% for 120 rows and a target of 0.1%, but a heavier tail gave any rate up to 1 / (n + 1). A warning from a cron job is not read.
- **Cost:** At the default rate of 1%, a member with under 99 rows must pass a higher `alert_rate`.
- **Test:** `tests/scoring/test_scorer_statistics.py::test_too_few_rows_are_refused_with_an_alert_rate_that_they_keep`
