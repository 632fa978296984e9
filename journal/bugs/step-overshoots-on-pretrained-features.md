# The default step overshoots on pretrained features (open)

- **Symptom:** With AdamW on features that have a large common mean, the loss rises 5.4 times. DistilBERT with LoRA goes from a loss of 0.68 to 3.20 in
  one round, and is at 50% accuracy after eight. Averaging reaches 100% in one.
- **Likely cause:** The gradient sum points mostly along the sharpest direction, and is scaled to the norm of Adam's change, most of which lies in other ones.
- **Workaround:** `update_direction="weights"`, which gives up [the gain of gradients](../gradient-policy.md).
- **Test:** None.

G is the current update, W the weight change, and c their cosine. **Every figure is from one seed**, so differences of 2 to 3 points may be noise.

## Options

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

## Cost on the fairness tasks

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

The forms with t leave an update with c of 0.5 or more unchanged, and have not run on the fairness tasks. Comparing the first candidate with the initial
model, so that no worse one is released, has not been tried.
