# A dishonest member can cost the worst 10% over 2 points (open)

- **Found by:** the project's benchmarks of release 0.3.0.
- **How it showed:** It did in 13 of 80 cases, up to 6.3 points of the release and 9.2 of the latest version
  ([fairness-results.md](../fairness-results.md#attacks)). With policy 5, one seed of `tiny-16x+late-invert` loses 11 to 26
  points of the latest version, depending on the BLAS kernel.
- **Cause:** A member with a high loss gets priority, and its reports look like those of a member that joined late.
- **Fix:** With policy 5 and [other seeds](../fairness-comparison.md#the-earlier-run), 8 of the 80 cases cost over 2 points. The largest,
  `tiny-16x+negate-scaled`, [is fixed](policy-fixes-lower-three-tasks.md). On 20 seeds from 7100, `tiny-16x+late-invert` costs the release
  nothing on average (66.5 against 66.2) and the latest version 0.8 points.
  With policy 6 on seeds 9200-9204, [8 of the 80 cases](../fairness-comparison.md#the-cost-of-attacks) cost over 2 points, and up to 6.7. Six are in `bookings`.
- **Failed attempts:** On seed 3003, that member has 10-20% of the mean update, and the last rounds overshoot. Clipping the 5% with the most
  influence in the step size's alignment lowers the test's largest cost from 25.5 to 10.8 points. But on the 20 seeds it changes the release's
  worst 10% by -0.7 ± 0.4, and by -2.6 ± 1.1 in `digits-5-join-300`. Limiting a member's influence to one peak norm instead of two changes neither task.
- **Test:** `test_late_member_with_inverted_labels_costs_the_others_at_most_two_points` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure. It checks seeds 3000-3004, because the cost on seed 3003 alone
  varies from 0.5 to 25.5 points with rounding errors.
