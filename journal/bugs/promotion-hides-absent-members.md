# After a promotion, the status did not say that its figures omit absent members

- **Found by:** an independent tester, on real servers.
- **Symptom:** With two weak members absent, the worst 10% in `status` went from 60% to 90% by a promotion of the same weights, without a remark.
- **Cause:** A replacement drops the last known scores, which are of another model. The status counted only members that lack the metric, not those without any score.
- **Fix:** `status` and `model list` say how many of the enrolled members have no score. The model card says that its rows omit them.
- **Not changed:** The figures themselves, since nobody has measured the new model for those members. Reports and the dashboard give the number of members with a known score, without the total.
- **Test:** `test_status_counts_the_members_without_a_score`
