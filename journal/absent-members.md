# Stored updates, and the step size while members are absent

Figures are paired changes of the worst 10%, in points, on seeds below 60. Unless marked as real, they are from a
scratch copy of the policy without outliers, guard or releases, scored on a moving average of the versions. Members
trained in Numba, so a run took 1 to 10 s instead of 15 to 50. Scratch tasks: `calm` is `drift` without shifts,
`sadam` a 120-member `wabash-adamw`, and `mlarge` is `large` with 14 layers of width 64.

Absences of days are in [long-absence-designs.md](long-absence-designs.md).

## Problem

On seeds 2000-2009, `deep` was 4.2 points behind policy version 3 and `bookings-kinds` 6.8. The median gap closed was 75%.

## The step was shortened for members with nothing to lose

The alignment's target of 0.2 x (1 - coverage) was the cause in `deep`: it cost 3.5 ± 2.2 there and 1.8 of the mean,
and gained 3.4 in `calm`. Members that left in the first rounds kept their high first losses, and so the highest
priority. Coverage fell to 0.35, and the step size from 28 to 1.5, while the model was still learning.

An overdue member now counts by the share of its first loss that training has removed. Six seeds:

| Change | `deep` | `long-absence` | `multiclass` | Mean of four tasks |
|---|---|---|---|---|
| **Count by that share** | +3.2 | -1.0 | +0.5 | +0.55 |
| Halve the target | +3.0 | -0.8 | -0.6 | +0.42 |
| That share, and instead of the target a limit that falls with the sum of (1 - coverage) and recovers with the squared alignment | +3.1 | -4.4 | -3.1 | +0.38 |
| That share, and instead of the target a limit in proportion to the loss | +1.5 | -3.9 | -1.9 | +0.35 |

With the first, the square on the coverage and the rule that let the size make up for half of it changed nothing
(-0.1 ± 0.1 and +0.1 ± 0.1), and were deleted. Real, on four seeds: `deep` +4.6 ± 2.3, `wrong-labels` +2.5, `fraud` +1.0,
`long-absence` +0.7, and six others between -0.4 and +0.7. Five rounds after a shift, the mean of `drift-shift` loses 2.0
and of `bookings-shift` 3.6, and the five largest of `small-shift` gain 1.5.

## A stored update was applied many times

A stored update stayed in the mean with a half-life of three rounds. With step sizes near 10, the model moved several
times as far along it as the member had asked, with no feedback from that member. Now its weight falls in proportion to
the displacement along it, and returns if later steps undo that. Ten seeds; a standard error is about 2.

| Change | `flights` | `bookings` | `bookings-kinds` | `mlarge` |
|---|---|---|---|---|
| No weight after a displacement of 0.3 of its norm | +7.1 | +1.8 | +5.5 | +3.5 |
| The same after 2 norms | +4.0 | +1.1 | +2.7 | -0.8 |
| A half-life of 0.3 rounds instead | +4.7 | +1.0 | +6.0 | -4.1 |
| A half-life of 10 | -3.9 | -3.1 | +0.1 | +0.1 |

Twelve more seeds confirmed `flights` (+5.1) and `bookings-kinds` (+6.3), but not the other two. Synthetic tasks changed by
-0.3 ± 0.2. A negative weight after an overshoot cost 2.2, and following the layer scales gained nothing.

**The real aggregator gained less:** +3.1 ± 1.8 in `flights`, +0.3 ± 2.0 in `bookings-kinds` and +0.5 ± 2.0 in `mlarge`,
on 28 seeds. There, half a norm and a whole one tied, so the rule has no constant. `bookings-kinds` stays 3.2 ± 2.1
behind version 3. Members that keep Adam's moments between rounds send weight changes that lag by several rounds. That
holds the alignment near 0.35, and the step at its limit, on a converged model.

## The gap to pooled training

In `wabash-adamw`, the worst groups are mostly those that attended too few rounds to be learned, not those that were
forgotten. Pooled training has every row in every round. With only the rows of each round's members, it is far lower
(seeds 3000-3004, which chose nothing):

| Pooled training | `wabash-adamw` | `wabash` | `multiclass` | `deep` | `drift-repeated` |
|---|---|---|---|---|---|
| All rows | 88.2 | 89.2 | 73.8 | 86.7 | 88.1 |
| Present members' rows | 74.5 | 75.5 | 61.1 | 71.2 | 79.5 |

Every rule for the step size traded learning against forgetting. Averages over three to five synthetic tasks:

| Change | Worst 10% | Mean |
|---|---|---|
| A linear decay to 0 that knows the run's length, as a bound for annealing | +1.0 | +0.2 |
| A limit from the ratio of the squared alignment to the overdue priority | -0.3 | -0.5 |
| A limit in proportion to the root of the loss. Real, it cost `bookings` with weight changes 6.7. | +0.7 | -0.1 |
| A pull back along a stored update, in proportion to the displacement against it | -0.5 | 0.0 |
| Whitening the target in the span of the rows. `flights` gained 5, and `bookings` lost 2. | -1.2 | +0.2 |
| Steps of up to 8 typical norms; also with whitening | -0.5; -1.1 | 0.0; +0.2 |
| A priority exponent of 3. The five largest lose 0.5. | +0.5 | -0.1 |

The five largest of `small` pay 3.5 points for the worst member's 20. An exponent of 1.5 returns only 0.7 of them.

## Differential privacy: not solved

On 48 seeds, the real latest version trails FedAvg by 1.4 at epsilon 8 and 3.5 at epsilon 3, each ± 0.6. Uniform
averaging trails by 3.0 and 7.0. The noise of an update is inversely proportional to the member's rows, so FedAvg's
weights suit it, and sample counts must buy no weight here. Clipping to the median norm gains 1.0 at epsilon 3 and nothing
at 8, and costs `regional` 1.2. Weighting long updates down further gains no more, and would silence a member that joins late.

## The count of constants

The earlier count of 30 left out inline factors of 2. With those that are choices, the policy that computes a step had
40, and now has 30. The guard and the release rule are not in that count. tests/aggregation/test_constant_count.py lists
the constants and every exemption.

- Three were deleted: the two above, and a margin on the progress after an exact cancellation.
- Seven were merged into constants with a similar meaning and value. `SIGNIFICANT_CHANGE`, `RECENT_ROUND_COUNT` and
  `max_norm_ratio` each serve several rules, so the policy has more rules than constants.
- Wrong guess: that the bound on a smoothed loss, twice the latest plus the median, had no effect. Without it `mlarge` lost
  3.3 ± 1.3. Smoothing loss ratios instead cost 5.5 ± 2.5 in `bookings` with a member that sends -10 times the mean.
