# Unharmed members without fraud rows hid the harmed ones

- **Found by:** a model tester of fairness.
- **Symptom:** Ten of 20 members had no fraud rows. A candidate that took the accuracy of three of them from 100% to 50% won at the fourth try.
- **Cause:** The test of a group took the spread between its members for chance, so up to three falls of any size were within two standard errors.
  Falls in different metrics were never counted together.
- **Fix:** A candidate loses if over k members each fall clearly, in whichever of the compared metrics.
- **Test:** `test_unharmed_members_without_the_metric_do_not_hide_the_harmed_ones`, and `test_falls_with_and_without_the_deciding_metric_count_together`.
