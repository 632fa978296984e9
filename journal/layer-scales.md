# A step scale per layer

Figures are points of the worst 10% with the scratch aggregator of policy-redesign.md, on seeds 0-5 or 0-3.

## Problem

`bookings` stayed near 50 against 78 for pooled training, and small members swung between 0% and 97%
from round to round. Each member changes only its own embedding row, so the mean moves that row by 1/n
of what the member asked for. Our reading is that the shared layers then had to tell the members apart.
A factorial design of 16 changes found two large gains, +20 each, and both were per-layer step sizes.

## Options

| Rule | `bookings` | `flights` with AdamW | Three-member `flights` |
|---|---|---|---|
| One step size | 53.2 | 0.0 | 56.5 |
| Each layer's size follows its own alignment | 68.0 | 0.0 | 50.5 |
| Equal update norm in every layer | 69.7 | 2.3 | 53.0 |
| Scale by the inverse root of the layer's size | 42.1 | 4.2 | 53.1 |
| Each layer's step in proportion to its members' norms | 46.6 | 3.3 | 60.8 |
| Equal update size per coordinate (chosen) | 70.2 | 17.3 | 60.8 |

The chosen rule needs one number per layer. A 10-round average of the norms gained nothing, so it has no
state. A bound of 3 instead of 10 cost `bookings` 5.9; 30 and 100 gained nothing.

## Restrictions

These cost `bookings` at most about 2 points each. They are for models that the benchmark lacks.

- **Layers are only raised.** A large sparse embedding sets the model's size per coordinate, and
  lowering would slow every dense layer tenfold.
- **The scale is at most the cancellation of the mean,** which is 1 for equal updates and n for
  orthogonal ones. A small learning rate that members chose for a layer is kept where they agree.
- **The alignment ignores the scales.** Weighting it by them gained 0.7 in one design and lost 1.3 in
  another.

## Result

In the final policy, `bookings` gains 39 points, and `flights` with SGD loses 3. The synthetic scenarios
change by less than 1 (fairness-components.md). Every task that gains much embeds the member's own
attribute, so other models may gain nothing.
