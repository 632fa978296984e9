# A dishonest member can cost the worst 10% over 2 points (open)

- **Found by:** the project's benchmarks of release 0.3.0.
- **How it showed:** It did in 13 of 80 cases, up to 6.3 points of the release and 9.2 of the latest version
  ([fairness-results.md](../fairness-results.md#attacks)). With policy 5, one seed of `tiny-16x+late-invert` loses 11 to 26
  points of the latest version, depending on the BLAS kernel.
- **Cause:** A member with a high loss gets priority, and its reports look like those of a member that joined late.
- **Fix:** None was attempted. With policy 5 and [other seeds](../fairness-comparison.md), 8 of the 80 cases cost over 2 points.
- **Test:** `test_late_member_with_inverted_labels_costs_the_others_at_most_two_points` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure. It checks seeds 3000-3004, because the cost on seed 3003 alone
  varies from 0.5 to 25.5 points with rounding errors.
