# Policy version 4

Figures are points of the worst 10% on tuning seeds 0-13, for a moving average of the versions or the
release, unless stated. An average over tasks has a standard error of about 0.3, and one task of 1 to 2.
fairness-results.md has the final figures, and blocking-members.md the new relaxation.
absent-members.md has later changes to history and coverage, and the count of constants.

## Problem

Version 3 stopped learning. Its step limit followed the losses, and stayed low after noise or a shift.
Norms were bounded by today's median, which on a converged model is a thousandth of a late member's.

## Method

Two randomized factorial designs of 19 and 18 settings (4,000 runs, 16 to 20 tasks), then paired runs of
single changes, all with the real aggregator. The first design was too wide: aggressive settings
diverged together and hid everything else. Scratch tasks: `calm` is `drift` without shifts, `madam` a
158-member `wabash-adamw`, and `few10` is `flights` with three AdamW steps.

## What gains

| Change | Effect by itself |
|---|---|
| Gradients instead of Adam's weight changes | `few10` +20, `flights-optimizers` +22, `bookings-rates` +16, `madam` +10, the transformer +4.5 |
| No loss-driven limit, and no restores | -0.5 on average, and -1.2 for the latest version; `regional` +2.3 |
| The influence limit never cuts a member below its weight in a plain mean, up to twice the peak norm | The late member of 40 reaches 87 instead of 1. A plain mean gives 18. |
| The step limit follows the priority-weighted norm | That member: 87 instead of 61 |
| Norm bounds stay at a tenth of their peak or more | 92 instead of 52, with the regression guard on. The step size had grown to 1,800 and overshot. |
| A direction of twice the recent length restarts the momentum, and its step is not reduced | The mean five rounds after a shift of all members: 78 instead of 64. Uniform averaging: 67. |
| Step size x coverage², not its root | +0.8, and +1.8 for the latest version, on seven tasks with absences |
| Coverage counts only the priority above the median member's | `ratings` +1.0, and its mean +1.7 |
| The step size can make up for half of that reduction | `wabash-adamw` about +1 |
| A member whose loss rises along its own updates loses its priority | `bookings` with a negating member: +1 to +5. Honest tasks: up to -2 with a threshold of 5, so it is 10. |

## Deleted

The step limit with its trend and shift detection; raising short updates (+0.2 without); the discount of
implausible losses, which a late member has too; each suspect's own loss history.

## What does not

| Change | Average effect |
|---|---|
| Bounding the step by the peak norm itself | -0.2 to -2.2. It serves late members no better than the weighted norm. |
| `max_step_ratio` 1.5, 2 or 5; momentum 0.6 to 0.9; priority exponent 3; priority bounds of 8 or 100; priorities below 1; the latest loss only; a history share of 0.49; other layer scales | Each within 0.5 |
| Damping the span of the updates, as a natural gradient | +0.1 |
| Growing the step size at half the rate | +0.2 at first, and -0.2 in the final policy |
| Shortening a step whose direction is suddenly longer | +0.3, but it cost 4 to 10 points of the mean after a shift |
| An alignment held at -0.15 | -3.6 to -6.8; runs diverge |

## The remaining gap is mostly forgetting

| | `calm` | `wabash-adamw` | `multiclass` | `demo` |
|---|---|---|---|---|
| Three seeds | 84.1 | 85.7 | 57.9 | 81.5 |
| The same without outages | 86.0 | 87.8 | 68.2 | 81.7 |
| With weight decay on the server | 84.0 | 85.8 | 56.8 | 81.4 |
| Pooled, which has the absent members' rows | 88.4 | 89.1 | 76.0 | 85.7 |

History gains 4.2 on seven such tasks, and no stronger form of it gained more:

| History | Effect |
|---|---|
| A moving average of each member's updates | -0.6 |
| Keeping the update with the highest loss. Wrong guess: that it best shows what is forgotten. | -2.4 |
| Stored updates stay in the mean at a fifth of their weight | -1.5 |
| Constraints 30 times as strong; also with a history share of 0.9 | -1.0; -0.8 |
| Damping both ways along overdue updates, as in elastic weight consolidation | -0.5 to +0.2 |

`flights` is limited by the number of steps instead: 100 rounds against pooled training's 6,000 steps.
