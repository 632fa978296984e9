# Through the momentum, history caused more than 40% of the step

- **Found by:** a model tester of aggregation.
- **How it showed:** Seven of ten members left. After 120 rounds, the step was 71.8 degrees from the only live update,
  where a share of 40% allows 41.8.
- **Cause:** The solve without history included the previous direction, with its part from history. Each round could add
  40% to what the momentum had kept.
- **Fix:** History is limited relative to the round's new live part, (1 - momentum) times the mean. The momentum sums
  both parts with the same weights, so the accumulated share stays within the limit while the live updates keep their
  direction. If they cancel each other over the rounds, only each round's contribution is bounded. `history_share` still
  reports what this round's stored updates changed.
- **Failed attempts:** On `wrong-labels`, measuring the share without momentum cost the worst 10% 5.5 ± 1.3 points, and
  carrying the previous share forward 3.6 ± 0.8.
  Limiting history also by (1 - momentum) times the direction's length, which shrinks when live updates cancel, passes the open case. But noisy
  updates cancel too: on ten seeds from 7100, the latest version's worst 10% change by -2.7 ± 0.6 in `wrong-labels`, -1.0 ± 0.4 in `drift` and
  -0.6 ± 0.5 in `long-absence`, and the release's by -0.8 ± 1.7, -0.1 ± 0.6 and -0.5 ± 0.4. Limiting it by the mean's component along the direction
  leaves the open case at 48%.
- **Cost:** On a prototype, the worst 10% of `wabash` changed by -0.29 ± 0.10, and other tasks within noise.
  In the [final comparison](../fairness-comparison.md#falls-beyond-noise), it costs the latest version's worst 10% 1.2 ± 0.4 in `multiclass`, and is part of two smaller falls.
- **Test:** `tests/aggregation/test_absent_members.py`.
  The open case is `test_accumulated_history_share_is_bounded_if_live_updates_alternate` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure.
