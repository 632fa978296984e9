# Priorities, wrong labels and dishonest members

This entry describes policy version 1. policy-redesign.md says what replaced it.

Figures and scratch scenarios are as in step-size.md.

## The exponent

Exponents of 1, 2 and 3 gave the worst 10% of `small` 81.9, 84.2 and 85.3, and its five largest
95.0, 93.5 and 92.5. `demo` behaves alike, while `wabash` and `calm` are flat. None of them meets both
the target for the worst members and that for the largest in the small scenarios: even at 0 the
five largest of `small` only equal FedAvg, with the worst 10% at 77.2. The default stays 2.

## Wrong labels

Members with wrong labels have the highest losses, and took the priority: 74.5 in `wrong-labels`.
An oracle that gave them priority 1 reached 81.0, and one that also dropped their constraints 81.9.
So priorities are enough, and nobody has to be named.

- Wrong guess: that priority should follow how far a member's loss has fallen. Neglected members'
  losses also fall little, so they lost the priority that they needed: `small` 84 -> 79.
- The distributions showed a cleaner signal. By round 40, wrong labels put a member's loss above its
  first value (median ratio 1.25-1.47), and honest members stay at or below it.
- With a threshold at the first value and no residual priority, that still caught the minority of
  `small` in its first rounds (79.4 against 84.1). A threshold of 1.1, slower smoothing and a residual
  priority removed that cost.

## Bounded influence

Clipping the norm at 10x and the priority at 10x leaves one member 100 times the median influence.
Influence is now limited by the first member outside the top 5%. In `mid`, with 4 of 200 members
sending 10x their update and 4x their loss, a flat limit cost the others 2.2 points, which was worse
than no limit (0.8). One that falls beyond the limit cost 0.2 at a multiple of 1.3 and 1.5 at 2.
The default is 1.5, and its measured gain is small: 0.6 in `wabash`.
Without an attack, all of these were within 0.3 of no limit in `mid` and
`calm`, and up to 1.7 below it in `fraud`.

## Outliers

Naming is needed only to relax a constraint, since inflated claims earn no priority anyway. Every
early rule named honest members:

| Rule | Honest member that it named | Replacement |
|---|---|---|
| Opposed, with 5x the median norm | Members of `digits` and `deep` with one hard batch (6-15x) | 4x the largest norm outside the top 5%, and no high loss to explain it |
| Opposed, with an inflated loss | The lone minority of a quadratic problem, once the majority had converged | Only a loss that is new, has jumped, or was named last time |
| Blocks all progress, suddenly | Any member of a deterministic quadratic problem, since updates cancel exactly at a Pareto-stationary point, and a step of 1 can land there at once | A known member must block twice in a row while the updates are stochastic |

The veto test projects the mean unit update with one whole-model QP, and removes the rows with the
largest multipliers. It also catches colluders that send v - e x mean and -v - e x mean, each of
which has a cosine near 0 with the mean.

Exactly opposite pairs of updates blocked the solver for good, because no direction with a rounding
margin exists. With 20 or more live members, the one that opposes the mean is now relaxed.

Not solved: with more members than parameters (100 members, 10 parameters), three members sending
-1x the mean with a plausible loss stop training. That is the same input as an honest, exactly
opposed minority, which must be protected.
