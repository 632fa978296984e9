# Members that block training

Figures are the others' mean accuracy in percent, for a moving average of the versions, on tuning seeds 0-3.

## Problem

The no-conflict guarantee lets one member stop all others. Under policy version 3:

- One of 40 with inverted labels left a logistic regression at 58% (20 parameters) or 66% (100), against 98%.
- One of 40 that negated its update, with 16 times the rows, cost small networks 1 to 12 points. It was
  named late or never: its constraint kept its loss from falling, and a falling loss was the evidence.

Neither can be told from an honest member with opposite labels. So they are not told apart: such a member
loses its constraint, keeps its priority in the target, and is not called an outlier. A negating member's
loss then falls, and it is named soon after.

## Who is a candidate

| Rule | Result |
|---|---|
| The constraints leave under 15% of the mean update, and 30% without a few of them | Both regressions reach 98%. The networks still lose up to 10: the attacker's cosine was only -0.55 to -0.9. Wrong guess: that a constraint which leaves 80% of the length costs little. It removes the one direction that all members share. |
| Also: a cosine below -0.3 with the fair mean in five more rounds than not | Five of six networks within 0.4 of the honest run. But honest members were relaxed in up to 61% of the rounds of honest runs, when two groups pulled against each other. |
| Also: 0.1 to 0.2 below the most opposed member outside the 5% (chosen, with 0.15) | The same accuracy. Honest members were relaxed in under 0.5% of the rounds of 20 tasks, and in 3% in `wages`. |
| Three rounds instead of five, or a cosine of -0.15 | No gain, and a third to a half more honest members relaxed. |

The sixth network has a learning rate of 0.3 and 20 validation rows, and still loses 2.4.

A member can also block a single layer. Layers are solved independently and the limit on relaxed members
spans them, so a layer only nominates, and the next round's assessment selects. The first such round is
blocked.

## Who is protected

A lone honest member with different labels also blocks, once the model is Pareto-stationary. Its constraint
is what keeps its gains, because the influence limit caps its weight. The geometry is the same as with
inverted labels, but the losses differ. With opposite labels, convexity keeps the sum of its loss and the
median member's at or above twice the first loss. With orthogonal labels the sum falls by a fifth. So a
member keeps its constraint if that sum has fallen by a tenth and its loss is 20% above the median.

A liar can claim a loss in that range. It is then left to the outlier policy, which is why the evidence of
concavity and of exact cancellation stayed, although neither changed any accuracy here.

## Failures

- Requiring 30% after an exact cancellation, and removing only rows that oppose the mean, lost the member
  that sends -10 times the mean in `bookings`: 40% of the rounds were blocked. Any row of a cancelling set
  unblocks it, so the last round's outlier is now tried first.
- Letting a member with a high loss reach 10 peak norms of influence, not 2, gained late members nothing
  and cost one attacked network 11 points.
- That member's true loss could also lie in the protected range, and it then blocked 89% of the rounds. An
  update that negates the plain mean far more exactly than the mean unit update is now never protected.
