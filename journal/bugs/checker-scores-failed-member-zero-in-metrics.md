# `layerfair verify` rejected correct statistics of last known scores

- **Symptom:** A fault campaign with extreme evaluations failed intermittently with `P5.anonymous_report`, in the field `metrics`.
- **Cause:** The checker scored a failed member 0 in `metrics`. That rule applies only to `headline` and `scores`; `metrics` has the member's last known value. It took a failed member and an anonymous read of the same revision.
- **Second cause:** In a release's report, the checker counted a balanced accuracy that a newer accuracy without a confusion matrix had replaced. The workload sends no confusion matrix, so no campaign showed it.
- **Fix:** The checker follows both documented rules, and still compares every value.
- **Measured:** Of 7,025 random reports, the checker rejected 653 before the fix. It rejected none of 42,000 afterwards.
- **Test:** `tests/verification/test_random_reports.py`
