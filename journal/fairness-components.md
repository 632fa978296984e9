# What each part of fair aggregation gains by itself

Each cell is the defaults minus the same code with that one part changed, in points of the worst 10%.
It is the mean of seeds 0-5, or 0-2 for `wrong-labels` and `drift-gradual`. Those seeds were used for
tuning. The reasons are in policy-redesign.md, layer-scales.md and regression-guard.md.

The aggregator is the real one, at 018a40a. Members ran a C copy of their training with other random
batches, so levels differ a little from the benchmark's. Two tasks were scratch variants: `few-steps-3`
is `bookings` with three members and three AdamW steps of 16 rows at 0.01 for 30 rounds, and
`overfit-10` is `votes` with ten members, half the rows, two hidden layers and AdamW epochs at 0.002.

| Part | Against | `demo` | `wrong-labels` | `drift-gradual` | `bookings` | `flights` | `wages` | `few-steps-3` | `overfit-10` |
|---|---|---|---|---|---|---|---|---|---|
| *Defaults* |  | 81.1 | 79.6 | 80.4 | 71.5 | 43.8 | 64.3 | 76.4 | 64.6 |
| *Uniform averaging* |  | 64.6 | 60.6 | 66.6 | 1.4 | 10.1 | 64.7 | 75.3 | 63.0 |
| Adaptive step size | Fixed at 1 | +6.6 | +7.5 | +5.4 | +35.6 | +11.1 | +0.5 | +0.7 | +0.7 |
| `max_step_ratio` | 1,000, with no bound of √n | +0.2 | +2.4 | +4.8 | +13.0 | +3.7 | +0.5 | +21.1 | -1.2 |
| The bound of √n on it | None | 0.0 | 0.0 | 0.0 | 0.0 | -1.5 | 0.0 | +7.3 | -0.5 |
| `_LIMIT_DECAY` | 0 | +0.1 | +1.6 | +2.1 | +1.4 | -2.3 | +0.2 | +0.2 | -0.3 |
| `_RISE_WEIGHT` | 1 | -0.2 | +0.5 | +1.6 | +0.9 | -2.0 | +2.5 | +3.4 | -1.3 |
| `_MIN_LIMITED_SIZE` | 1 | 0.0 | 0.0 | 0.0 | +1.1 | +0.1 | +0.3 | +2.8 | -1.9 |
| Shorter steps for overdue members | Off | +0.1 | -0.5 | +1.4 | -0.5 | -0.6 | -0.2 | 0.0 | 0.0 |
| `_MAX_LAYER_SCALE` | 1 | 0.0 | -0.1 | +0.9 | +39.5 | -3.3 | +0.5 | +2.2 | +0.1 |
| `momentum` | 0 | +1.7 | +2.7 | +0.8 | +2.5 | +1.7 | +0.4 | +1.6 | +0.1 |
| Its adaptation | Constant 0.8 | -0.1 | +0.3 | -0.2 | +5.0 | -3.3 | -0.6 | +15.5 | -1.9 |
| `priority_exponent` | 0 | +6.1 | +2.4 | +5.1 | +23.0 | -3.0 | +1.4 | +1.0 | -0.4 |
| Priority from the higher of two losses | Latest loss | -0.2 | +0.1 | +0.9 | +0.1 | -4.0 | +0.6 | +6.7 | -0.3 |
| `_MAX_WEIGHTED_NORM_RATIO` | Clip at 10, raise nothing | +0.1 | -0.4 | +0.5 | +2.0 | -1.2 | +0.1 | +1.2 | -0.4 |
| Raising short updates | Off | +0.1 | -0.6 | +0.3 | +2.9 | +4.4 | +0.1 | +1.2 | -0.6 |
| `_MAX_INFLUENCE_RATIO` | None | 0.0 | 0.0 | +1.2 | +2.2 | 0.0 | 0.0 | 0.0 | 0.0 |
| `_EXCESS_LOSS_EXPONENT` | 0 | 0.0 | +2.0 | +0.6 | -0.6 | 0.0 | 0.0 | 0.0 | 0.0 |
| `_FAST_PROGRESS` | Infinite | +0.1 | -0.5 | 0.0 | +5.1 | -0.8 | +0.1 | 0.0 | 0.0 |
| `max_history_age` | 0 | +1.0 | +8.0 | +5.1 | +13.7 | +5.9 | -0.9 | +2.2 | 0.0 |
| `staleness_half_life` | 150 | +0.6 | -0.6 | +1.5 | +3.2 | +2.5 | +0.4 | -0.1 | -0.6 |
| `history_half_life` | 10 | -0.1 | +1.1 | +2.1 | 0.0 | -2.7 | -0.1 | 0.0 | 0.0 |
| `max_history_share` | 0.2 | +0.5 | +1.5 | +1.8 | +1.9 | -0.1 | -0.4 | +1.4 | -0.2 |
| `RECENT_ROUND_COUNT` | 3 | -0.6 | -0.1 | +2.6 | +0.8 | -4.1 | +1.4 | +2.2 | -2.3 |
| `_LINEAR_SHARE` | 0 | -0.2 | +0.3 | 0.0 | +0.1 | +2.6 | 0.0 | 0.0 | -0.2 |
| *Typical standard error* |  | 0.3 | 0.5 | 0.7 | 1.9 | 2.7 | 0.5 | 0.9 | 0.3 |

## Parts that act in other cases

| Constant | Gain |
|---|---|
| `regression_loss_ratio`, `_TOLERATED_SHARE` | Each +2.3, and +2.6 in the mean, when `overfit-10` runs for 1,200 rounds at 0.0003. At most 0.2 above, where the guard hardly acts. |
| `_MAX_INFLUENCE_RATIO` | +2.2 in `demo-epochs+negate-scaled` |
| `_MIN_LIMITED_SIZE` | The mean's largest fall in `overfit-10` is 2.0 instead of 2.8. It costs accuracy there, because the guard's restore comes later. |
| `staleness_half_life` | +4.2 in the mean of `flights` |
| `_FAST_PROGRESS` | A negating member with rare features is named after 20 rounds instead of 60 to 80. On 16 seeds, `bookings` gains only 1.9. |
| `_MAX_GOOD_VERSION_AGE` | None in accuracy: one needless restore instead of two in four runs with a 2,000-round drift. 300 costs 2.3 in the long `overfit-10`. It stays because slightly harder data would otherwise pin the good version, and one failed version would undo all training since. |
| `_LINEAR_SHARE` | None beyond noise. It makes losses that cross 0 comparable. |
| `max_priority_ratio`, `max_norm_ratio`, `MEMBERS_PER_OUTLIER` | They define the bounds on false input. A priority ratio of 1,000 changes three attacks by at most 0.1. A norm ratio of 2 costs `bookings` 4.1 and gains `flights` 6.0. The last was not varied. |
| `INFLATED_LOSS_RATIO`, and the six of the outlier policy | outliers.md |

## The count

There are 30 policy constants: 10 numeric settings, 6 in the outlier policy, and the 14 others named on
this page. Not counted are the optional step size overrides, numerical tolerances, three limits on cost
and state size, the limit on unconfirmed input, a constant classifier's balanced accuracy, and the
fractions in votes and ranks (a half, a third, three quarters). Nor are values derived from others:
`_QUORUM`, `_OUTLIER_NORM_RATIO`, `INFLATED_NORM_RATIO`, `_LONG_NORM_RATIO`, `_DUPLICATE_COSINE` and
`_DECAY`.

## Per layer or the whole model

On the two 40-layer tasks, with policy version 2 and seeds 0-9, one projection for the whole model ties with one per layer.
Solving per layer gives the per-layer guarantee, but no accuracy.

| Task | Worst 10%, per layer | Whole model minus that | Mean, per layer | Whole model minus that |
|---|---|---|---|---|
| `deep` | 78.7 | +0.4 ± 0.4 | 90.0 | +0.1 ± 0.1 |
| `votes` | 62.9 | -0.2 ± 0.3 | 69.6 | +0.2 ± 0.1 |
