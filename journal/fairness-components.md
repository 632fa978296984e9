# What each part of fair aggregation gains by itself

Each cell is the defaults minus the same code with that one part changed, in points of the worst 10%.
It is the mean of seeds 0-4, or 0-2 for `wrong-labels` and `drift`. Those seeds were used for tuning.
The reasons for each part are in policy-redesign.md and regression-guard.md.

The aggregator is the real one. Members ran a C copy of their training with other random batches, so
levels differ a little from the benchmark's. Two tasks were scratch variants with three members:
`few-steps-3` is `bookings` with three AdamW steps of 16 rows at 0.01 for 30 rounds, and `overfit-3` is
`votes` with two hidden layers and AdamW epochs at 0.002 for 60 rounds.

| Part | Against | `demo` | `wrong-labels` | `drift` | `bookings` | `flights` | `wages` | `few-steps-3` | `overfit-3` |
|---|---|---|---|---|---|---|---|---|---|
| *Defaults* |  | 80.6 | 80.5 | 80.1 | 47.1 | 49.4 | 63.5 | 69.7 | 65.9 |
| *Uniform averaging* |  | 62.4 | 60.6 | 66.5 | 1.7 | 12.1 | 64.5 | 74.8 | 64.1 |
| Adaptive step size | Fixed at 1 | +6.5 | +8.1 | +5.1 | +8.9 | +23.6 | -0.7 | -6.6 | +0.1 |
| `max_step_ratio` | 1,000, with no bound of √n | -0.1 | +2.0 | +0.3 | +22.0 | +2.3 | +0.2 | +25.2 | +0.8 |
| The bound of √n on it | None | 0.0 |  |  | +0.1 | +3.5 | +0.3 | -0.3 | -0.3 |
| Limit follows the losses | Constant | 0.0 | +2.0 | -0.3 | -2.5 | +2.0 | +3.6 | +0.2 | +0.8 |
| `_REQUIRED_PROGRESS` | 0 | 0.0 | +2.0 | +1.0 | -2.5 | +1.2 | +0.7 | -0.1 | 0.0 |
| `_RISE_WEIGHT` | 1 | 0.0 | +0.6 | +0.1 | -4.6 | +1.5 | -0.8 | -0.9 | -0.1 |
| `_SIZE_DECAY` | 0 | +0.1 | +0.1 | +1.5 | -3.3 | +0.7 | +0.6 | +0.2 | -0.6 |
| Shorter steps for overdue members | Off | -0.1 | +0.8 | +3.2 | +0.6 | +4.2 | +0.2 | 0.0 | 0.0 |
| `momentum` | 0 | +1.6 | +3.1 | -0.6 | +10.9 | +9.5 | +0.1 | -1.5 | +0.2 |
| Its adaptation | Constant 0.8 | 0.0 | +0.3 | -0.5 | -5.4 | +1.4 | -0.8 | +13.4 | +0.1 |
| `priority_exponent` | 0 | +7.1 | +3.4 | +3.8 | +39.2 | +9.4 | +1.3 | -4.7 | 0.0 |
| `max_priority_ratio` | 1,000 | 0.0 | 0.0 | -0.3 | -0.8 | +0.9 | 0.0 | 0.0 | 0.0 |
| `_MAX_WEIGHTED_NORM_RATIO` | 10 | -0.3 | +0.4 | -0.5 | +17.6 | +1.0 | +1.4 | 0.0 | 0.0 |
| `_MAX_INFLUENCE_RATIO` | None | +0.1 | +1.1 | +0.3 | -2.6 | 0.0 | 0.0 | 0.0 | 0.0 |
| `_EXCESS_LOSS_EXPONENT` | 0 | 0.0 | +5.0 | -0.4 | -3.5 | +0.3 | +1.0 | -0.3 | 0.0 |
| `_FAST_PROGRESS` | Infinite | +0.1 | -0.2 | -0.2 | +8.4 | +1.6 | +2.0 | -0.9 | 0.0 |
| `max_history_age` | 0 | +0.8 | +9.8 | +2.9 | +34.5 | +10.9 | +1.0 | -1.0 | -0.2 |
| `max_norm_ratio`, as the bound on history's multipliers | 0 | +0.1 | +4.8 | +3.4 | +9.2 | +5.6 | +0.2 | -0.4 | 0.0 |
| `staleness_half_life` | 150 | +0.2 | -0.6 | +0.5 | -7.3 | +5.5 | 0.0 | +0.5 | -0.2 |
| `history_half_life` | 10 | 0.0 | +1.7 | +2.0 | -3.0 | -0.9 | +0.6 | 0.0 | 0.0 |
| `max_history_share` | 0.2 | +0.2 | +1.9 | +1.9 | +12.9 | +2.0 | +0.3 | +1.8 | +0.1 |
| `_SHIFT_LOSS_RATIO` | Infinite | 0.0 | 0.0 | +0.5 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| `RECENT_ROUND_COUNT` | 3 | -0.3 | -0.2 | +2.0 | -3.3 | +2.2 | +4.4 | -1.0 | -0.5 |
| `_LINEAR_SHARE` | 0 | 0.0 |  |  | -1.6 | +1.8 | +1.1 | -0.1 | -0.4 |
| `regression_loss_ratio` | 1e30 | 0.0 | 0.0 | -0.1 | -4.5 | -0.3 | +0.5 | +1.0 | +2.6 |
| `_TOLERATED_SHARE` | 1 | 0.0 |  |  | +1.2 | +0.3 | +0.5 | +1.0 | +2.6 |
| *Typical standard error* |  | 0.6 | 0.5 | 1.2 | 5.5 | 2.5 | 1.1 | 2.6 | 0.3 |

## Parts that act in other cases

| Constant | Gain |
|---|---|
| `_MAX_INFLUENCE_RATIO` | +4.2 in `demo-long+negate-scaled` |
| `INFLATED_LOSS_RATIO` | Not measured |
| `_RISE_WEIGHT` | Lowest mean AUC 70.0 instead of 66.1 (policy-redesign.md). It costs points above. |
| `_MAX_GOOD_VERSION_AGE` | +0.7 in `drift-gradual`, which is within noise |
| `_LINEAR_SHARE` | None in accuracy. It makes losses that cross 0 comparable. |
| `max_priority_ratio`, `MEMBERS_PER_OUTLIER` | None in accuracy. They define the bounds on false reports. |
| The six of the outlier policy | outliers.md |

`_SHIFT_LOSS_RATIO`, `_SIZE_DECAY` and the bound of √n show no gain beyond noise here, and are the
next candidates for deletion. This table was measured after the policy was fixed for the report.

## The count

There are 30 policy constants: 10 numeric settings, 6 in the outlier policy, and the 14 others named on
this page. Not counted are the optional step size overrides, numerical tolerances, three limits on cost
and state size, the limit on unconfirmed input, and two values derived from others (`_QUORUM` and the
buffers' `_OUTLIER_NORM_RATIO`).

## Per layer or the whole model

On the two 40-layer tasks, with seeds 0-9, one projection for the whole model ties with one per layer.
Solving per layer gives the per-layer guarantee, but no accuracy.

| Task | Worst 10%, per layer | Whole model minus that | Mean, per layer | Whole model minus that |
|---|---|---|---|---|
| `deep` | 78.7 | +0.4 ± 0.4 | 90.0 | +0.1 ± 0.1 |
| `votes` | 62.9 | -0.2 ± 0.3 | 69.6 | +0.2 ± 0.1 |
