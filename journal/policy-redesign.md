# Policy version 2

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

## Not solved

- **Sign-like updates.** In `wabash-adamw` most members run one to three AdamW steps, so an update is
  nearly the sign of a gradient. On a 120-member copy, no configuration that was run by itself passed
  64, against 59.6 for uniform averaging and 86.5 for pooled training. That includes no projection, no
  clipping and a step limit of 30. With SGD epochs the same members reached 78. The likely cause is
  that the sign keeps the large component that opposes the majority, and loses the small one that
  would fit both. FedAvg's mean is higher there.
- **A reported loss that is not the training loss** hides overfitting. On the independent script the
  worst 10% end at 59.6 and the mean at 73.7, against 62.9 and 74.5 for uniform averaging (ten seeds).
- **Three members with a few noisy steps** still do 3 to 5 points better with uniform averaging.
- **`flights` and `bookings`** reach about 48 in 100 rounds, and pooled training about 80. Their mean
  falls by 5 points or more at some checkpoint, as it does under uniform averaging.
- **`wabash`** scored 87.1 on seeds 0-2 before rises counted 1.5 times, against 87.2 for
  version 1. A higher final step size changes nothing.
