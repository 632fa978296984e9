# Gradient updates in sharp directions

G is the gradient sum at the norm of the weight change W, and c is their cosine. On features with a large common mean, G
[overshoots](bugs/step-overshoots-on-pretrained-features.md), and W does not. Where members conflict, W costs the worst 10% up to 21 points.

## The rule

`tensors/overshoot.py` uses three measurements, none of which needs a loss, a forward hook or state between rounds:

| Measurement | Pretrained features | Small tabular models | Effect |
|---|---|---|---|
| The most that G can change one output, for inputs of unit size | Not recorded | `wabash-adamw`: under 1 with up to 30 steps, and a median of 2.6 with more | Nothing changes up to 2.5; full effect from 5 |
| c | 0.2 to 0.4 | Medians of 0.35 to 0.6 | Below 0.4, G is multiplied by (c / 0.4)² |
| The largest rebound of the gradient's norm from its minimum, in the first 8 steps | | | From 2 to 2.7, and for c from 0.5 to 0.35, W replaces G |

DistilBERT with LoRA and two members now reaches 100% in round 2, and its loss never rises. The synthetic task's loss never exceeds its first value.
**The rule is still less stable than W.** In seven variants of that task, with 2 to 6 members, the highest loss was 1.31, and three ended round 8 at 50% accuracy.
In a similar set, G peaked at 1.2 to 3.7, and W at 0.75 at most.

Paired changes of the worst 10%, on seeds from 14100, with float32 encodings and without stand-ins:

| Task | Seeds | Release | Latest |
|---|---|---|---|
| `bookings` | 3 | +1.9 ± 0.5 | +2.6 ± 0.6 |
| `bookings` with three layers of width 512 | 4 | +5.0 ± 2.1 | +2.4 ± 1.3 |
| `bookings-rates`, `wages`, `rodents` | 3 | 0.0 | 0.0 to +0.1 |
| `flights-optimizers` | 10 | **-2.9 ± 1.4** | -1.2 ± 1.8 |
| `wabash-adamw`, on the tuning seeds 14000-14001 | 2 | +0.1 ± 0.1 | 0.0 ± 0.1 |


## Options

Fairness figures are paired points of the release's worst 10% on seeds 14000-14002, ± a standard error. `adamw-120` is `wabash-adamw` with 120 members,
and `flights-adamw` is `flights` with AdamW. The synthetic task's figures are its peak and last loss in 8 rounds, from one seed; G has 3.72 and 0.59.

| Option | Synthetic | `adamw-120` | `flights-adamw` | `bookings` |
|---|---|---|---|---|
| Damp each matrix's main input direction, estimated from its gradients | 0.69, 0.00 | -20.2 ± 1.2 | -21.9 ± 6.9 | -2.4 ± 5.9 |
| The same, more strongly, from the true inputs | 0.69, 0.00 with a similar strength | -12.8 ± 1.8 | | -23.5 ± 11.7 |
| Whiten by the member's own input covariance | | -11.4 ± 1.3 | | -13.4 ± 11.7 |
| tG + (1 - t) W, where t = min(1, 2c)² | 0.98, 0.07 | -1.7 ± 0.8 | | +1.6 ± 3.9 |
| W below c = 0.35, and G above 0.5 | 0.69, 0.01 | -9.4 ± 6.7 | -37.4 ± 13.0 | |
| The same, only if one input direction holds most of the gradients | | -4.3 ± 2.8 | -23.6 ± 4.7 | |
| min(1, 2c)⁴ G | 0.69, 0.36 | -0.2 ± 0.4 | -12.1 ± 6.7 | |
| That, with W if the steps' gradients cancel | 0.69, 0.01 | -0.9 ± 1.1 | -17.9 ± 2.7 | |
| W if c is low and the norm rebounds | 0.77, 0.00 | | +1.5 ± 6.8 | +0.8 ± 1.3 |
| That, with the shortening | 0.69, 0.01 | -0.6 ± 0.2 | +5.0 ± 5.9 | +1.6 ± 4.4 |

The last row cost `wabash-adamw` 3.3 ± 0.6 points on two seeds, because its small members' noisy gradients also rebound. Hence the first measurement.

- **Wrong guess: that removing the common mean would also speed up late learning.** Whitening gains only if all members share the preconditioner.
  A member's own mean is what distinguishes it, so damping that direction removes what it needs to learn.
- **No rule on the length alone learns.** Ten such rules, and fixed step sizes of 0.1 and 0.3, mostly ended at losses of 0.3 to 0.7.
- **A Polyak-like gate,** the gradient's norm times that of W, separated the tasks early in training. It failed after convergence, where Adam's
  change keeps its length: DistilBERT's loss went from 0.00 to 12.06.
- **The main input direction's share of the gradients** does not separate them: medians of 0.7 to 0.9 for pretrained features, and 0.8 in `bookings`.

## Stronger forms of the rule (not adopted)

Sixteen runs of the synthetic task, with 384 features, 2 to 6 members, and several learning rates, batch sizes and common means:

| Rule | Runs whose loss exceeds 1.5 times the first | Runs below 90% after 8 rounds | Mean last loss |
|---|---|---|---|
| The adopted one | 9 | 11 | 0.58 |
| W for any cosine from a rebound of 3 to 4, and from half the output change | 7 | 8 | 0.50 |
| The full effect from an output change of 3 | 9 | 7 | 0.44 |
| Both, and a length of at most c | 8 | 8 | 0.52 |
| Always W | 0 | 6 | 0.33 |

Large rises follow updates with c of 0.4 to 0.55 and no rebound, which are also typical of `bookings`. So no threshold on these three
measurements separates them.

The cost in `flights-optimizers` may be noise. In the first 30 rounds of one run, the rule reduced the gradient's factor below 0.9 in 6 of 130 AdamW updates, to 0.79 on average.

## Rules that use the loss (not adopted)

These are prototypes around the product's recorder. In the **self-test**, a member evaluates the base plus its update, and sends W if that loss exceeds
1.2 times the highest of its first loss, the base's and that of the base plus W. Cells count runs of 16 variants of the synthetic task, over 11 versions, with one seed each.
The first set has 384 features and chose the rule. The second has 768 features, a narrower layer and fewer members, and chose nothing.

| Rule | Loss exceeds 1.5 times the first | Ends below 90% | Second set: exceeds | Ends below |
|---|---|---|---|---|
| The adopted one | 9 | 10 | 9 | 12 |
| Always W | 0 | 3 | 0 | 4 |
| W for good, once the member's loss has been 1.1 times its first | 7 | 6 | | |
| The same at 1.5 | 9 | 6 | | |
| The self-test, in each round anew | 7 | 5 | | |
| W for good after one failed self-test | 2 | 2 | | |
| The same at 2 instead of 1.2 | 6 | 6 | | |
| **At 1.2, and only for an output change above 1** | 3 | 2 | 1 | 6 |
| The same above 1.5 | 5 | 4 | | |
| The same above 2.5 | 6 | 9 | | |

Paired changes of the worst 10% with the bold rule, on seeds from 14001:

| Task | Seeds | Members that switched to W | Release | Latest |
|---|---|---|---|---|
| `wabash-adamw` | 2 | 1% | +0.7 ± 0.3 | +0.6 ± 0.7 |
| The same, for any output change | 2 | 31% | -3.2 ± 0.7 | -7.8 ± 0.1 |
| `bookings` | 8 | 5% | +1.2 ± 2.5 | -2.9 ± 2.5 |
| `flights-optimizers` | 12 | 22% | -2.3 ± 2.5 | **-7.6 ± 2.5** |

The bold rule removes most overshoots, and is the best lead so far. It was not adopted, for three reasons:

- It costs `flights-optimizers` more than noise. A switch that [expires](#a-switch-that-expires) costs less, and helps less.
- `record_update` has no loss to evaluate, so only the member loops could apply it, at the price of one or two more evaluations in each round.
- With differential privacy, the choice between G and W would depend on the validation rows.

**A wrong guess:** that the shared version's loss would be a sufficient trigger. It rises only after the step that overshoots.

### A switch that expires

The bold rule, on 16 new variants with 384 or 768 features, 3 or 6 members and 25 rounds, from seed 32000:

| After a failed self-test, W is sent | Loss exceeds 1.5 times the first | Highest ratio | Ends below 90% |
|---|---|---|---|
| Never: the product | 14 | 6.9 | 6 |
| For 3 rounds | 6 | 3.7 | 2 |
| For 10 rounds | 5 | 5.3 | 2 |
| For good | 3 | 2.3 | 1 |
| Always W | 1 | 1.5 | 0 |

With 3 rounds, the release's worst 10% in `flights-optimizers` change by +2.8 ± 3.3 points on six seeds from 44100, and 18-30% of the AdamW updates are W in three of those runs.
So the cost is no longer evident, but over a third of the variants still overshoot, and the other two reasons above remain. It was not adopted.

### A rule on the inputs' mean

A member sends W if a trainable `Linear` has a fixed input whose |mean|² is over 2,000 times its median column variance. A tester's prototype took the 16 variants from 14 overshoots to 1 in 11 rounds,
and removed those on DistilGPT-2's features. It missed MiniLM's, whose ratio is 195 to 812, and whose loss still rose up to 6.1 times. It was not adopted: by calculation,
a table with an unscaled age among flags exceeds the threshold, and W costs the worst-off members of tables up to 21 points. No benchmark task has such a first layer.

## Earlier options

Every figure here is from one seed.

### First options

The synthetic task is a two-layer head with 10 members, whose loss starts at 0.69. DistilBERT has 2 members and generated sentences. Both ran for 8 rounds.

| Update | Synthetic: peak loss | Synthetic: last loss | DistilBERT |
|---|---|---|---|
| G | 3.72 | 0.59 | Peak 5.08; 50% at the end |
| cG | 1.90 | 0.52 | |
| 0.75 cG + 0.25 W | 0.96 | 0.47 | |
| (cG + W) / 2 | 0.69 | 0.13 | No rise; 100% from version 2 |
| cG + (1 - c) W | 0.69 | 0.21 | |
| tG, where t = min(1, 2c)² | 0.92 | 0.32 | |
| tG + (1 - t) W / 2 | 1.90 | 0.11 | |
| tG + (1 - t) W | 0.98 | 0.07 | Never above 0.68; 100% from version 2 |

With 6 members and 12 rounds, the peak and last losses were: G, 2.70 and 0.49; scaling each layer separately, 1.65 and 0.63; summing Adam's first
moments, 6.49 and 0.40; (G + W) / 2, 2.31 and 0.04; cG, 0.84 and 0.06; (cG + W) / 2, 0.69 and 0.04.

### Their cost on the fairness tasks

Points of the worst 10%, paired with G on seed 0:

| Task | Median c | cG | (cG + W) / 2 |
|---|---|---|---|
| `wabash-adamw` | 0.40 | +0.6 | -20.9 |
| `flights-optimizers` | 1.00, from its SGD members | -6.2 | -5.6 |
| `bookings-rates` | 0.43 | -3.1 | -6.1 |
| `bookings` | 0.44 | -1.7 | +2.0 |
| `wages` | 0.64 | -1.1 | +3.2 |
| `stops` | 0.58 | -0.1 | -0.2 |
| `strikes` | 0.19 | -0.5 | +0.9 |
| `shallow` | 0.70 | +0.1 | +0.1 |

Neither was adopted: the blend fixes the overshoot but costs the worst-off members up to 21 points, and cG does not fix it. The guess that c would separate
the two kinds of task holds only weakly: it is mostly 0.2 to 0.4 where G overshoots, against a median of 0.4 in `wabash-adamw`.
