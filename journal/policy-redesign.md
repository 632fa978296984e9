# Policy versions 2 and 3

The sections before "Version 3" describe version 2.
Figures are points of the worst 10% unless stated, on seeds 0-9 or a subset. fairness-components.md
lists the constants, with each one's gain in the final code, and describes the scratch tasks.

## Problem

Version 1 had 83 constants, tuned on one synthetic family in which every member runs the same few SGD
steps. With AdamW and whole epochs, updates stay aligned with the last step whether or not it helped.
The step size reached 300, and mean AUC on `wages` fell from 75 to as low as 29.

Limiting the step to 3 median update norms ended the collapse, and nothing else. On `wages` the worst
10% stayed 7 points below uniform averaging (two seeds).

## Method

A scratch aggregator with an approximate solver, and a C copy of the members' training, made a real
task cost 1-3 s instead of 15-35. One run of `bookings` or `wages` varies by 4 to 10 points, so
comparing single changes on three seeds showed mostly noise. Two-level factorial designs of 24 to 64
runs per task estimated 8 to 14 changes at once. Effects below come from those where a sign is given.

## Weights

| Change | Effect | Kept |
|---|---|---|
| Count at most 2 median norms, not 10 | `bookings` +10.3, no loss elsewhere | Yes |
| Give every update the same norm | `wages` +1.6; `small` -4.6, `fraud` -1.8, `digits` -1.5 | No |
| No priority below the median member's | `wages` +1.7 to +3.7; `bookings` -1.2 to -7.5; `small` -0.6 | Yes: `wages` was below uniform averaging |
| Priority from the latest loss, not a smoothed one | `bookings` +3.4, and its largest fall 7 points smaller | Yes |
| Exponent 3 | `wabash` +0.3, `bookings` -8.2 | No |
| Priority divided by the root of attendance | `bookings` -4.7, `wages` +1.6 | No |
| Stored updates in the mean at half priority | `bookings` +9.6, `wages` +3.7; `flights` -7.2, `deep` -2.2 | Only while fresh: a half-life of 3 |
| Expire old history after a shift | `drift` -0.7 | No |

Wrong guess: that the influence limit could go, since it gained nothing on honest tasks. Without it,
one member of 40 with a negated, scaled update and a tripled loss cost the others 4.7 points. A limit
of 2 left 2.2, and 1.5 left 1.2. The limit is now flat. Version 1's fell beyond the limit, which gives
a lone honest member with a high loss less weight than the median member.

Discounting a loss that is above the member's first one is needed with wrong labels. Applied from the
start, it also catches members that are merely not fitted yet, and `bookings` lost 16.6. It now
applies only as progress slows.

## Step size

| Rule | Result |
|---|---|
| Alignment held at -0.15 | The mean of `wrong-labels` and `small` falls by 5 to 8 more points at some time. |
| Alignment held at +0.12 | Noisy updates never reach it, and the size collapses: `deep` -4.2, `digits` -3.8. |
| Alignment held at 0, with the size decaying toward 1 | Chosen. |
| A size per layer | `bookings` +7, three-member `flights` -7. |
| Ridge-damping the span of the updates | `small` +4.2, `bookings` -3.3, `digits` -1.0. |
| Restoring each layer's length after the projection | `small` +3.7, `flights` and `bookings` -3.5. |

The schedule in rounds is replaced by a limit on the step's length that follows the losses. Its first
form compared losses with their 10-round average. The steep fall of the first rounds then hid an
overshoot for 20 rounds. Comparing with each member's previous report gained 1.3 in `overfit-3` and
2.0 in `few-steps-3`, and cost 3.8 in `bookings`. Letting the limit go below a step size of 1 gained
nothing once the regression guard was in place.

That policy tied with uniform averaging on `wages`, and still failed on an independent script for the
same table: mean AUC fell slowly to 66.1 and 67.6 on two seeds of ten. Members there train a weighted
loss and report an unweighted one, which keeps falling while they overfit.

| Remedy | Lowest mean AUC of the worst seed | Cost |
|---|---|---|
| Twice the required progress | 69.7 | `fraud` -3.0 |
| A rise counts 1.5 times a fall (chosen) | 70.0 | `bookings` -3.7, `fraud` -1.1 |
| A rise counts twice | 69.8 | `bookings` -10.7, `fraud` -2.0 |

Uniform averaging's lowest is 71.3. The remedy was chosen on those two seeds.

## Momentum

Wrong guess: that the redesign was done once the tasks with many members looked good. LoRA with three
members ended 2.8 points of mean accuracy below uniform averaging (one seed), and `few-steps-3` scored
55 against 75. No rule for the step limit helped by more than 7 points, short of a limit of 1.

Members that run a few AdamW steps and keep the optimizer's state already send a moving average. The
server's momentum added a second lag, and the model oscillated. With no momentum `few-steps-3` scored
70.6, but three-member `flights` fell from 64.7 to 41.8. Restarting the momentum after a rise of the
losses gave 68.3 and 49.4. Scaling it by one minus the smoothed squared alignment gave 68.1 and 62.9,
and LoRA then ended 0.6 above uniform averaging.

## Version 3

Version 2's mean fell by up to 17 points. Traces of single runs showed three causes. The step limit
recovered within a few rounds of an overshoot. Two groups of `bookings` took turns, because a member lost
its priority after one good step. And embeddings moved too slowly (layer-scales.md).

Four factorial designs of 14 to 18 changes ran on 13 to 15 tasks, then paired runs on up to 16 seeds.

| Kept | Effect by itself |
|---|---|
| A scale per layer | `bookings` +20 |
| Priority from the higher of the latest and the smoothed loss | `few-steps-3` +2; `small` falls 0.7 to 1.6 less |
| Raise short updates by up to 2, as a bounded form of normalizing by local work | Three-member `flights` +2.9, `bookings` +1.1. A factor of 4 costs `wages` 1.1. |
| A rise counts twice, not 1.5 times | `wages` +1.4 to +2.5, measured at 2.2 |
| The limit decays as 1/t | `drift-gradual` 79.3. With exponential decay and half the gain it reached 73.1: short steps showed too little progress to recover. |
| Rising losses take the step size down to 0.25 | Three overfitting members' mean falls 3.2, not 4.5 |
| No decay of the step size toward 1 | +0.2 on average, and one constant less |
| A shift is a jump by `regression_loss_ratio` | No change, and one constant less. With no detection, `drift` is 5.7 lower ten rounds after a shift. |

| Rejected | Effect |
|---|---|
| Whiten the mean in the span of the updates | `bookings` -18.5 |
| Momentum only outside that span | `bookings` -9.2, `deep` -1.5 |
| A cosine margin of 0.1 for high priorities | `deep` -6.9 |
| A margin for members whose loss rose along recent steps | +0.9 on five real tasks, within noise |
| Fade a stored update by the distance moved along it, not by age | -0.7 on average |
| Undo the accumulated movement against a stored update | -0.3 |
| Shorten steps that violate stored constraints | -0.1 |
| Shorten a step whose direction is longer than recent ones | -0.1 to -0.3 |
| Priority from the loss less half of its lowest value | -1.1, and larger falls |
| Priority exponent 2.6 to 3 | Synthetic tasks up to +1; the mean -0.4 to -0.7 on average |
| Clip at 3 or 5 median norms | -0.5 to -0.8 |
| Momentum 0.9 | -1.7 |
| A step limit of 4 to 4.5 | +0.6 to +1.1, and falls larger by 0.6 to 1.5 |
| A history share of 0.49 | +0.2 to +0.8: too little to weaken a guarantee |
| Half the limit's response to losses | Three-member `flights` +1.9; overfitting tasks -0.8 |
| Cap the limit's growth per round | Falls 0.1 to 0.2 smaller, for one more constant |

Not tried: curvature from a member's successive updates, which doubles the rows that a round reads.

The largest fall of the mean on seeds 100-104, which were used only to trace and confirm:

| | `flights` | `bookings` | `wages` | `demo` | `small` | `long-absence` |
|---|---|---|---|---|---|---|
| Version 2 | 16.6 | 17.4 | 5.6 | 7.0 | 5.0 | 5.0 |
| Version 3 | 6.7 | 5.5 | 4.0 | 1.4 | 5.6 | 5.7 |
| Runs of five above 3 points | 3 | 1 | 1 | 0 | 1 | 1 |

## Not solved

- **Falls above 3 points** remain, as the table shows. In `flights`, one of 15 members can lose all of
  its accuracy while absent, which is 6.7 points of the mean.
- **The step size cycles in `large`.** It more than doubles in each of two rounds, overshoots at 4 to 10,
  and drops to about 1. The recovery from that overshoot counts as progress, which raises the limit again.
  Wrong guess: that an overshoot is taken for a shift of the data. No round on seeds 0-2 detected one.
  Capping the limit's growth at e^0.2 a round changed the largest falls on those seeds from 7, 30 and 19
  points to 4, 19 and 15, and the worst 10% from 25.7, 45.3 and 10.4 to 31.8, 45.0 and 23.7, with no
  restore instead of one each. The reported results do not include that cap, and it is not in the code.
- **Sign-like updates.** In `wabash-adamw` most members run one to three AdamW steps, so an update is
  nearly the sign of a gradient. On seed 0 the worst 10% reach 56.6 and the mean 86.2, against FedAvg's
  55.8 and 87.8. A constant step limit gives 56.7 and 87.5. With it, no loss discount and an exponent of 4
  give 64.7 and 85.5. On a 120-member copy, SGD epochs reached 78. The likely cause is that the sign keeps
  the large component that opposes the majority, and loses the small one that would fit both.
- **The projection favours overfitting.** Without it, `wages` gains 1.9 and its mean 1.0. On the
  independent script the worst 10% end at 62.1 and the mean at 74.6, against 62.9 and 74.5 for uniform
  averaging (ten seeds). The lowest mean from round 25 is 72.7.
- **`flights`** reaches about 45 in 100 rounds, and pooled training about 80.
- **The synthetic scenarios** and recovery from shifts did not improve. `wabash` stayed between 86.2 and
  86.7 on seeds 0-1 in three configurations.
