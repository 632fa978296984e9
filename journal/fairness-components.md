# What each part of fair aggregation gains by itself

Each cell is the defaults minus the same code with that one part disabled, in points of test accuracy
of the worst 10%, as the mean of seeds 0-2. Outside `wabash`, a point either way is noise. Empty cells
were not run. The reasons for each part are in step-size.md, history.md and
priorities-and-outliers.md.

## Final accuracy

| | `wabash` | `demo` | `deep` | `fraud` | `drift` | `long-absence` | `wrong-labels` | `digits` | `small` |
|---|---|---|---|---|---|---|---|---|---|
| Defaults | 87.2 | 82.2 | 80.2 | 83.5 | 80.2 | 78.6 | 80.7 | 93.9 | 84.6 |
| Adaptive step size, against a fixed 1 | +4.8 | +8.3 | +11.0 | +3.9 | +4.6 | +1.5 | +6.1 | +0.1 | +3.6 |
| Adaptive step size, against a fixed 10 | +0.5 | +15.5 | +2.3 | +2.3 | +19.0 | +6.1 | +18.4 | -0.9 | +34.2 |
| Early overshoot | +0.3 | +2.1 | +4.3 | +0.1 | +0.9 | -0.2 | +0.9 | +0.6 | +1.1 |
| Annealing | +0.7 | -0.1 | +6.9 | +2.7 | +0.9 | +1.9 | +0.8 | +1.5 | +0.3 |
| Shorter steps while members are overdue | 0.0 | -0.2 | +1.0 | +1.1 | -0.2 | +1.4 | +0.9 | +1.5 | -0.1 |
| History (and the row above, which needs it) | +2.8 | +0.7 | +9.9 | +7.6 | +0.9 | +2.0 | +8.5 | +0.6 | +2.1 |
| Response to shifts |  | 0.0 | 0.0 | 0.0 | +1.5 | 0.0 | 0.0 | 0.0 | 0.0 |
| Loss priorities |  | +7.2 | +5.5 | +5.4 | +5.4 | +2.2 | +3.7 | +1.7 | +7.4 |
| Less priority for stagnant losses |  | -0.4 | -0.5 | +0.2 | -0.2 | +0.3 | +5.2 | 0.0 | +0.6 |
| Influence limit |  | -0.5 | +1.5 | +1.3 | -0.4 | +0.2 | +0.3 | +0.5 | 0.0 |
| Evaluations between updates |  | -0.1 | +1.0 | +1.1 | +1.6 | -0.2 | -0.3 | +1.7 | +1.4 |

A fixed step of 10 starts at 10 in round 1, and in several scenarios the regression guard then
restores repeatedly.

## Lowest checkpoint after the first third of the run

| | `wabash` | `demo` | `deep` | `fraud` | `drift` | `long-absence` | `wrong-labels` | `digits` | `small` |
|---|---|---|---|---|---|---|---|---|---|
| Defaults | 82.5 | 73.8 | 67.8 | 66.2 | 65.5 | 65.9 | 72.6 | 91.9 | 73.2 |
| Adaptive step size, against a fixed 1 | +8.3 | +4.4 | +2.6 | -4.9 | +2.3 | +3.0 | +4.5 | +1.8 | -1.4 |
| Adaptive step size, against a fixed 10 | +2.3 | +10.6 | +0.3 | -0.6 | +12.2 | +5.1 | +14.3 | -2.5 | +33.5 |
| Early overshoot | +4.3 | -0.5 | -1.7 | -6.4 | 0.0 | -0.8 | +0.2 | -1.0 | -2.2 |
| Annealing | +6.4 | +2.9 | +6.3 | +7.0 | +3.6 | +1.7 | +0.7 | +0.5 | +4.7 |
| Shorter steps while members are overdue | +5.9 | +1.6 | -0.5 | +4.7 | +0.5 | +1.9 | +0.2 | +0.2 | +0.6 |
| History (and the row above, which needs it) | +11.0 | +1.5 | +4.4 | +5.4 | +2.1 | +1.6 | +7.2 | +0.2 | +1.4 |
| Response to shifts |  | 0.0 | 0.0 | 0.0 | +2.3 | 0.0 | 0.0 | 0.0 | 0.0 |
| Loss priorities |  | +8.2 | +0.8 | +3.4 | +1.6 | 0.0 | +2.4 | +1.7 | +8.8 |
| Less priority for stagnant losses |  | -0.1 | +0.7 | -0.8 | +0.3 | -0.6 | +0.7 | 0.0 | +2.9 |
| Influence limit |  | +0.6 | +1.5 | +2.9 | -0.2 | -0.5 | -1.8 | -0.6 | 0.0 |
| Evaluations between updates |  | -0.1 | +0.8 | +1.1 | +1.8 | -1.2 | -2.3 | +0.5 | +1.4 |

## Parts that act only on bad input

| Part | Case | Without | With |
|---|---|---|---|
| Outlier relaxation | `wabash`, 12 members send -10x the mean update and 100x their loss | 42.6 | 87.0 |
| Influence limit | `wabash`, 12 members send 10x their update and 4x their loss | 86.5 | 87.1 |
| Regression guard | `demo`, started at a step size of 300 | 40.9 | 82.2 |

## The projection

Measured in the scratch aggregator, seeds 0-2, with the step size adapting. Without the projection,
`deep` fell from 76.6 to 73.3, and `calm` with all groups present from 84.8 to 82.7. `fraud` rose from
82.7 to 84.1. The five largest members lost 1.1 to 2.4 points in all
three. One projection for the whole model tied with one per layer.
