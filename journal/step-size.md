# The step size

This entry describes policy version 1. policy-redesign.md says what replaced it.

Figures are test accuracy of the worst 10% in percent, as the mean of 3 to 5 seeds unless stated.
Differences under a point in the small scenarios are noise. `calm` is `drift` without shifts for 300
rounds, and `mid` is a 200-member `wabash` of 200 rounds. Exploration used a scratch aggregator with
an approximate solver.

## Problem

No fixed step size transfers. A step of 10 gives 94.8 in `digits` and 50.4 in `small`; a step of 1
loses 11 points in `deep`.
The run length is unknown, and callers may send no evaluations.

## Signals

| Signal | Result |
|---|---|
| Median paired loss change (the first version: x1.05 or x0.85) | `demo` 79.3. In a 1,000-round `wabash` run (one seed) the step fell to 0.01 by round 700 and froze the model. |
| Upper quartile of the paired loss change, held at U / (round + 20) | U = 2 was the best of all in `deep` (81.1) and gave 54.1 in `digits`, where few members report twice in a row. U = 5 diverged in `fraud` and `deep`. |
| Cosine of the new updates with the last direction, held at 0 (a line search) | Stable everywhere, but far too long late in a run: step 61 and 75.5 in `wabash` (seed 0), against 83.8 for a tuned schedule. |
| The same divided by its running RMS, with a setpoint that rises over time | Within about 1.5 points of the tuned schedule, or ahead of it, in `calm`, `fraud` and `deep`. Chosen. |

The raw cosine at the best step size was 0.06-0.08 in three scenarios, which was tempting. It was
not used, because it must shrink with the model's dimension and the batch noise.

## The setpoint

Wrong guess: that overshoot is always bad. With a setpoint rising from 0, the step stayed at 3-4,
held down by oscillation along a few sharp directions, and features were learned slowly. Starting
from -0.5 gave `mid` 80.5 -> 82.8, `calm` 81.1 -> 82.9 and `demo` 79.3 -> 82.5. -0.9 gained no more
and triggered the regression guard in `small`. The default is -0.4.

Annealing matters because forgetting is proportional to the distance travelled while a group is away
(history.md). On `wabash`, about 20 variants of the setpoints, gain, floor, momentum and exponents all
ended between 86.4 and 87.2. They differed only in the lowest checkpoint after round 200 (79 to 85).

A consistently positive signal may be out of reach with very noisy updates, so the positive setpoint
applies only above a floor that decays as 1 / sqrt(rounds). In a 4,000-round `demo` run (one seed)
the step size settled near 0.3, and the worst 10% stayed near 85.

## Transfer

`demo` for 100 rounds, with other local learning rates:

| Local learning rate | 0.003 | 0.5 | 1.0 | 1.5 |
|---|---|---|---|---|
| Adaptive | 81.8 | 83.1 | 81.0 | 80.5 |
| Peak step size | 277 | 13 | 11 | 11 |
| Fixed step of 1 | 59.1 | 78.0 | 77.8 | 75.6 |

Started at a step size of 300, `demo` ends at 82.2 after four restores by the regression guard, and
at 40.9 without the guard.

Quadratic problems exposed three faults that the networks had hidden:

- When members reach the minimum in one round, the next target was 0.7 x the same direction: loss
  11.3 after round 3, against 0.08 for plain averaging. Clipping the previous direction to the norm
  of the fair mean gives 0.09, and changes the networks by under 0.5.
- Discarding extreme cosines ignored a lone minority member, the only one with a positive cosine,
  and the step collapsed to 0.01. With under 20 updates, extremes are now only clipped.
- After a shift of the data, the guard fired two or three times, on members whose previous loss
  predated the shift, and halved the step each time. It now ignores losses from before a restore.

## Overfitting

Every scenario has enough rows that this went unnoticed until a trial with two IID members of 400
rows each. Updates stay aligned while a model overfits, so the step stayed large: validation loss
0.37-0.50 after 60 rounds (four seeds), against 0.09-0.13 for plain averaging. The base size now
halves toward 1 while validation losses keep rising, which gives 0.13-0.21, and accuracy 94-95%
against 95-96%. The rest is lost before the rise can be seen.

Requiring only the median loss to rise cost 0.5-0.9 points in `fraud`, `drift` and `wrong-labels`,
where the majority gives way to the minority. With 80% of the members it changes no scenario.

## What failed

- **A natural gradient from the Gram matrix** (ridge-damping the span of the updates, with or without
  the momentum). It allowed steps 3-10x longer and gained nothing: 79.5-82.1 against 82.3 with all
  groups present, and 82.3-83.3 against 83.8 in `wabash` (seed 0). Light damping gained 2-3 points in
  `deep` and `fraud` in one trial. It costs a matrix inverse per layer, and was not pursued.
- **A step size per layer,** by its own cosine (-0.3 to +0.9) or by update RMS (-0.3 to +1.1, and
  diverging at full strength in `deep`).
- **Momentum 0.85 to 0.97:** no consistent gain.
