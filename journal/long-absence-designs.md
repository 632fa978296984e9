# Designs against forgetting during long absences

**Decision: a stand-in update, distilled on synthetic rows.** On eight held-out tasks it cuts the absent group's loss from
10-25 points to 0.2-1.1 on stationary data, from 34-53 to 1.9-4.7 under drift, and from 21 to 14 with a new pattern
that reaches the absent group too. The present members lose at most 1.3, and stay ahead of FedAvg.
That meets the goals (2 and 5 points) on all but that last task. It needs a process that can run the model.
The best design without one, an [input covariance](#the-alternative-input-covariance), is worse under drift.

[The product](#the-product) has today's results. The sections before it describe prototypes.
They are in commit 56edd3a, under `benchmarks/absence_prototypes/`, and run on the source of cd14299 (release 0.4.0).
Labels such as `x:pull=10` are arguments of `sweep.py`. All runs use the default int4 encodings, but at width 32 only the hidden
matrices are large enough to be quantized. Figures are points, and ± is a standard error over seeds.

## Problem and tasks

`benchmarks/absence.py` trains 40 or 60 members, half of them live in a round. A group of 5-10% leaves after round 155, for the number
of rounds in the task's name. Every tenth round from then on, all members are scored on the release.

- **Lowest:** the worst 10% of all members, at its lowest point. This is the main number.
- **Loss:** the absent group's score at its departure minus its lowest. Noise alone makes it positive, and a design that never learns
  the group has little to lose, so read it with Lowest.
- **Present:** the other members' mean over the run.

Drift rotates the present groups' labelling functions by 90° in 300 rounds. A pattern adds a half-space of 5% of the rows to a positive class of 5%,
and is scored by balanced accuracy. In `shared-pattern` it also reaches the absent group, and in `outages` members whose labels drift have outages too.
`flights` and `diamonds` have [real rows](fairness-results.md#real-tasks), but their drift is synthetic.

| Release 0.4.0 | Lowest | Pooled | FedAvg | Loss | Present | Present, FedAvg |
|---|---|---|---|---|---|---|
| **Tuning, seeds 13000-13003** | | | | | | |
| `stationary-430` | 75.7 | 86.9 | 58.8 | 8.7 ± 3.8 | 93.4 | 90.2 |
| `flights-430-adamw` | 51.7 | 79.8 | 17.2 | 13.6 ± 2.7 | 73.6 | 65.2 |
| `drift-150-adamw` | 64.8 | 86.5 | 57.8 | 18.4 ± 3.7 | 92.1 | 89.5 |
| `drift-430` | 49.5 | 85.5 | 48.3 | 37.1 ± 2.8 | 90.5 | 86.4 |
| `outages-drift-430` | 51.3 | 86.3 | 48.5 | 32.9 ± 3.2 | 88.8 | 78.1 |
| `pattern-430` | 58.0 | 88.0 | 52.9 | 28.8 ± 2.8 | 95.4 | 91.6 |
| **Held out, seeds 13100-13104** | | | | | | |
| `five-percent-1150-adamw` | 78.4 | 87.1 | 56.0 | 14.7 ± 5.2 | 93.7 | 88.9 |
| `multiclass-430` | 44.5 | 77.1 | 28.9 | 24.9 ± 2.4 | 84.6 | 81.2 |
| `diamonds-1150` | 77.7 | 84.3 | 63.8 | 10.1 ± 2.1 | 90.1 | 89.7 |
| `multiclass-drift-150` | 29.3 | 74.2 | 25.1 | 40.0 ± 3.8 | 80.2 | 76.6 |
| `five-percent-drift-430` | 67.6 | 85.9 | 53.9 | 34.4 ± 2.3 | 91.9 | 86.4 |
| `diamonds-drift-430-adamw` | 35.0 | 82.1 | 32.5 | 52.7 ± 7.5 | 88.4 | 84.0 |
| `drift-1150-adamw` | 44.5 | 82.5 | 43.9 | 37.7 ± 3.6 | 90.9 | 87.6 |
| `shared-pattern-430-adamw` | 67.8 | 87.4 | 53.6 | 20.9 ± 4.7 | 95.3 | 92.5 |

Only seeds 13000-13005, 13100-13104 and 13200-13207 have been used.

## Options in weight space

A member is **overdue** after 8 rounds. Its **anchor** is the moving average at the first candidate after its last update. With a curvature F,
scaled to a largest eigenvalue of 1, and a strength λ, the filter (I + λF)⁻¹ is applied to:

- **damp:** the step;
- **pull:** the whole displacement from the anchor, in every round;
- **merge:** only the candidate's displacement.

Damped and pulled steps are projected on the live updates' cone again. They are not quantized again, and history's share is not bounded,
which flatters them. Cells are Loss / Present on seeds 13000-13002. A loss's standard error is typically 2 to 5.

| Option alone | `stationary-430` | `flights-430-adamw` | `drift-430` |
|---|---|---|---|
| Release 0.4.0 | 11.6 / 93.3 | 14.9 / 73.5 | 39.8 / 90.5 |
| No history | 14.0 / 92.7 | 30.6 / 71.4 | 37.1 / 90.5 |
| History that neither fades nor expires | 10.9 / 93.3 | 13.4 / 73.4 | 39.6 / 90.4 |
| `max_step_ratio=1` | 12.5 / 93.1 | 27.0 / 73.1 | 37.2 / 90.5 |
| Merge of snapshots per coordinate, by squared stored updates, at most 40% | 7.3 / 92.9 | | 39.0 / 90.4 |
| OGD: 16 past updates per member in a shared basis, damp 100 | 4.5 / 93.3 | 26.9 / 76.6 | 38.9 / 90.8 |
| The same basis, pull 10 | 6.7 / 92.8 | | 36.4 / 90.7 |
| Diagonal Fisher matrix, pull 1 | 4.9 / 92.5 | | 32.5 / 90.1 |
| 32 projections of Jacobians per member, pull 10 | 6.7 / 93.0 | 1.7 / 74.7 | 37.7 / 90.8 |
| 128 projections, pull 30; 3,000 (no cone) | | | 38.2 / 90.7; 39.3 / 90.5 |
| Kronecker factors of one projection, pull 10 | 4.0 / 92.9 | 9.1 / 73.4 | 31.5 / 90.4 |
| Kronecker factors of the stored update, pull 30 | 4.5 / 92.9 | 5.4 / 73.4 | 32.2 / 90.4 |
| Only its input factor G Gᵀ, pull 10 | 2.8 / 92.6 | 1.6 / 76.3 | 29.6 / 88.0 |
| That factor relative to the live members', pull 0.03 | 1.5 / 92.7 | 9.9 / 73.1 | 28.7 / 90.1 |
| The same, merge 1 | 1.5 / 92.7 | 10.3 / 74.0 | 29.1 / 85.2 |
| Each layer's input covariance, sent by the member, pull 10 | | 3.8 / 78.4 | 6.3 / 86.7 |
| The same, within history's share of 40% | | 5.2 / 72.7 | 24.5 / 89.9 |
| The same, damp 100 | | 25.7 / 86.4 | 29.1 / 90.0 |
| That covariance relative to the live members', pull 0.1 | | 6.7 / 71.1 | 13.2 / 89.6 |
| The same, merge 1 | | 9.6 / 74.3 | 29.3 / 85.4 |
| Oracle: fresh gradients as history that does not fade | | | 9.7 / 90.8 |

Wrong guesses:

- **That the absent member's curvature is the missing information.** On stationary data almost any curvature helps. Under drift, a Fisher matrix
  of rank 512, in a model of 2,700 parameters, gained nothing. The likely cause is that the weights move too far for a linearization at the anchor.
  An input covariance needs none: a layer whose outputs stay the same on those inputs passes the same inputs on.
- **That OGD was the lead under drift.** It did not reproduce here: 32 updates per member across all layers, damp 1,000, lost 39.6.
- **That invariant 1 cancelled the pull.** Without the cone, G Gᵀ at pull 10 lost 28.1 instead of 29.6. Projecting in the metric I + λF did not help either.
- **That G Gᵀ approximates the input covariance, given a wide model.** At width 256 (two seeds) it lost 35.0 at pull 30, and Kronecker factors 38.4,
  against 39.6 for release 0.4.0 and 8.7 for the true covariance.

A lead for late learning: damping by the input covariance raised the present members of `flights` from 73.5 to 86.4.

## Options in function space

The oracle suggested that a gradient at the current weights matters more than exact data. Gaussian rows with the member's feature means and variances,
labelled by the anchor, matched it: 9.5 / 90.4. The **base design** is steps 1 and 3 to 5 of the [recommended design](#the-recommended-design), with the label
`d:teacher=release,norm=2,pooled=1,clip=2,polyak=1`. Loss on seeds 13000-13004, with standard errors of about 2:

| Variant | `drift-430` | `outages-drift-430` | `pattern-430` |
|---|---|---|---|
| Release 0.4.0 | 35.5 | 31.8 | 29.3 |
| **Base design** | 5.1 | 5.9 | 6.6 |
| A gradient that is one version old | 8.2 | 12.4 | 9.8 |
| With the covariance's pull 1, within 40% | 3.8 | 7.0 | 7.2 |
| With the relative covariance's merge 0.1 | 9.3 | 12.2 | 9.0 |
| No clipping | 4.1 | 6.5 | 6.4 |
| No clipping, squared error instead of KL divergence | 5.5 | 6.7 | 11.2 |
| No clipping, outputs of the last candidate instead of the release | 4.1 | 6.5 | 6.6 |
| No clipping, overdue after 3 rounds | 4.3 | 6.5 | 7.0 |
| No clipping, one row per member at half the length | 5.4 | 10.3 | 8.4 |

On the other tuning tasks, the base design took the loss from 7.0 to 2.6 (`stationary-430`), 20.3 to 5.1 (`drift-150-adamw`) and 16.9 to 0.6 (`flights`).
**In `flights`, Lowest only rose from 49.5 to 50.9, and Present fell by 1.7:** the group left with a lower score. Apparently stand-ins for short absences slowed the warm-up.

Single changes to the base design's 5.1 on `drift-430`:

| Change | Loss | Change | Loss |
|---|---|---|---|
| The member's real inputs (an oracle) | 5.4 | 256 synthetic rows instead of 2,048 | 5.5 |
| One summary for members that left together | 4.1 | Batches of 32 instead of 128 | 6.2 |
| Each feature shifted by noise of 0.3 deviations | 5.9 | A gradient in every third round | 7.9 |
| Every tensor in int4 | 7.5 | | |

The trade-off on `drift-430`, where FedAvg's Present is 87.0 on five seeds and 86.1 on three:

| Stand-in's length factor (five seeds) | 0 | 0.03 | 0.1 | 0.3 | 1 | 3 |
|---|---|---|---|---|---|---|
| Loss / Present | 35.5 / 90.6 | 14.7 / 90.7 | 11.9 / 90.7 | 6.8 / 90.6 | 5.1 / 90.3 | 9.1 / 90.3 |

| Covariance's pull (three seeds) | 0 | 1 | 3 | 10 | 30 | 300 |
|---|---|---|---|---|---|---|
| Loss / Present | 39.8 / 90.5 | 16.9 / 89.9 | 14.3 / 89.4 | 6.3 / 86.7 | 2.8 / 82.0 | 4.5 / 68.8 |

Failures:

- **Inputs without any summary,** from one broad Gaussian, lost 35.9 under drift. Correlations (a copula) and eight clusters per member gained nothing beyond noise.
- **The anchor as the teacher** had already learned part of the others' new pattern, and lost 10.2 on `pattern-430` (three seeds).
- **Too long a stand-in can collapse.** At a constant length of one median norm, one seed of three fell from 86 to 52 after 400 rounds. Its gradient
  had almost vanished in the hidden layers, which suggests dead ReLUs on the group's inputs. One seed of five also lost 32 at a length factor of 3.
  The base design's worst loss in 46 held-out and large runs was 15.7, or 20.3 with the shared pattern, but see the stale member below.

## Confirmation of the prototype

The base design and λ were fixed before these runs. Cells are Lowest / Loss / Present, on the seeds of the first table. The gain is paired.

| Task | Base design | Its gain in Lowest | Covariance, pull 10 | Oracle: the group attends |
|---|---|---|---|---|
| `five-percent-1150-adamw` | 84.4 / 1.8 / 93.7 | 6.0 ± 2.1 | 82.3 / 1.3 / 92.9 | 84.3 / 0.3 / 93.6 |
| `multiclass-430` | 65.8 / 3.8 / 84.7 | 21.3 ± 2.5 | 65.3 / 1.2 / 82.3 | 66.6 / 0.1 / 84.2 |
| `diamonds-1150` | 83.8 / 0.4 / 89.7 | 6.2 ± 1.8 | 84.0 / 0.0 / 90.3 | 83.9 / 0.1 / 90.3 |
| `multiclass-drift-150` | 62.7 / 5.9 / 80.0 | 33.4 ± 2.8 | 58.5 / 7.6 / 77.2 | 61.7 / 2.2 / 79.2 |
| `five-percent-drift-430` | 82.1 / 4.5 / 91.8 | 14.5 ± 0.7 | 74.3 / 10.4 / 89.2 | 82.4 / 1.9 / 91.7 |
| `diamonds-drift-430-adamw` | 79.0 / 7.6 / 88.0 | 44.0 ± 7.3 | 75.6 / 10.9 / 88.2 | 80.1 / 4.0 / 88.6 |
| `drift-1150-adamw` | 71.8 / 9.3 / 90.5 | 27.2 ± 4.5 | 65.4 / 15.8 / 87.9 | 75.0 / 1.0 / 90.2 |
| `shared-pattern-430-adamw` | 75.1 / 13.1 / 95.3 | 7.3 ± 3.1 | 74.4 / 12.8 / 93.8 | 80.2 / 6.1 / 95.7 |

Lowest is within about a point of the oracle's on six tasks, and 0.5 to 12 points below pooled training. Most of that gap is therefore not caused
by the absence. A stand-in cannot teach a pattern that appears after the member has left.

Larger models, on seeds 13100-13102, with the covariance in int8:

| Task | Release 0.4.0 | Base design | Covariance, pull 30 | Relative covariance, merge 1 | Pooled |
|---|---|---|---|---|---|
| `wide-drift-430`: 136,000 parameters | 53.5 / 33.4 / 90.1 | 77.1 / 3.2 / 90.2 | 76.7 / 4.7 / 89.3 | 68.9 / 15.4 / 88.1 | 80.3 / 1.9 / 91.2 |
| `deep-drift-430`: 40 layers | 54.2 / 31.9 / 89.9 | 75.7 / 3.3 / 89.7 | 62.3 / 3.2 / 84.6 | 63.5 / 20.0 / 86.3 | 81.7 / 0.9 / 89.8 |

### The base design harms existing scenarios

It holds a member to an early, poor release even while similar members attend and improve the model. Step 2 (`radius=2`) was added for that.
Paired changes of Lowest against release 0.4.0, over the last 30 rounds except in `outages`:

| Task | Base, seeds 13100-13103 | Base, seeds 13000-13003 | With step 2, seeds 13000-13003 |
|---|---|---|---|
| `multiclass` | -6.1 ± 3.0 | -2.1 ± 2.6 | +2.6 ± 4.0 |
| `fraud` | -1.8 ± 0.6 | -0.3 ± 0.4 | +0.3 ± 0.7 |
| `drift` | -0.7 ± 2.1 | | |
| `long-absence` | +1.7 ± 4.1 | | |
| `drift-repeated` | +5.0 ± 3.0 | | |
| `outages-drift-430` | | +23.0 ± 3.4 | +24.9 ± 3.2 |

### The recommended design

1. A member sends 16 quantiles of each input column, and the release's outputs on 2,048 rows drawn from them.
2. It gets a stand-in when it and all similar members have been absent for 8 rounds, and uses the newest reference among them. Members are
   similar if their standardized feature means are within twice the median nearest-neighbour distance.
3. Each round averages those members' gradients of the KL divergence on 128 rows, clipped to twice the median.
4. The stand-in is Polyak's step, -g L / |g|², cut to twice the median live norm.
5. It replaces those members' stored updates, with an age of 0 and their last priorities.

This is the base design with step 2, whose radius is the only value tried. The seeds are those of the confirmation, so they are not fresh.

| Task | Lowest / Loss / Present | Gain in Lowest | Worst seed's loss |
|---|---|---|---|
| `five-percent-1150-adamw` | 84.3 / 1.0 / 93.6 | 5.9 ± 2.3 | 1.7 |
| `multiclass-430` | 64.8 / 3.6 / 84.4 | 20.3 ± 2.4 | 5.7 |
| `diamonds-1150` | 83.9 / 0.3 / 90.0 | 6.2 ± 2.0 | 0.5 |
| `multiclass-drift-150` | 62.2 / 5.1 / 80.0 | 32.9 ± 3.5 | 8.8 |
| `five-percent-drift-430` | 82.3 / 3.0 / 91.8 | 14.7 ± 0.6 | 4.3 |
| `diamonds-drift-430-adamw` | 79.0 / 7.3 / 88.1 | 44.0 ± 7.2 | 9.0 |
| `drift-1150-adamw` | 72.7 / 7.9 / 90.6 | 28.2 ± 3.8 | 13.5 |
| `shared-pattern-430-adamw` | 75.7 / 12.7 / 95.3 | 8.0 ± 3.0 | 18.7 |

On seeds 13100-13103, `multiclass` changes by -0.1 ± 0.7, `drift` by +4.6 ± 2.7, `long-absence` by +1.4 ± 4.2 and `drift-repeated` by +2.6 ± 2.0.
**`fraud` still loses 1.5 ± 0.7,** although it did not on the tuning seeds. On those, `flights` reaches 53.0 / 3.6 / 73.0, and `drift-430` 76.8 / 5.6 / 90.4.

### Invariants, dishonest members and privacy

- The stand-in passes through the unchanged solver as history. Over 606 runs, the quantized direction's lowest cosine with a live update that was not relaxed
  was -3.2e-7, recomputed in float64. The largest share of history in a report was 0.40.
- One majority member stayed absent from round 30 of `drift-430`. With outputs times -10, Loss / Present was 4.9 / 90.1, and with inputs times 100
  and negated outputs 4.2 / 90.0, against 5.1 / 90.3. With honest but **stale** outputs it was 10.9 / 90.1, because one seed lost 39.
  With step 2 it was 4.7 / 90.2. Colluding members were not run, nor rows chosen to plant a behaviour where no live member has data.
- Step 2 lets a live member cancel a group's protection by copying its feature means, which it would have to guess.
- Quantiles reveal each feature's distribution, and each is a value of some real row. They hold no joint row and no label, and the outputs follow
  from the release. Under differential privacy they must come from a noisy histogram, and count in the budget.
  An input covariance reveals more: correlations, and the span of the rows if they are fewer than the layer's width.

### The alternative: input covariance

If no process may run the model, each member sends E[a aᵀ] for the inputs a of each linear layer: about the model's size in int8 for square layers.
The filter multiplies a weight matrix by one square matrix, so it shards by whole output rows. It is as good on stationary data, and nearly so under drift at width 256.
But it cost the present members up to 3 points, and 5 with 40 layers. It needs a snapshot per departure time, its best λ depends on the model,
and under drift it loses most of its gain within history's share of 40%.

## The product

[The method](../docs/fairness.md#the-stand-in-update) is in `tensors/reference_file.py`, `stand_in_selection.py` and `stand_in.py`, and in
`aggregation/policies/stand_in.py`. Unless stated, these runs precede the change that lets releases follow shifts (71128fd), and have the
policy of release 0.4.0 otherwise. With `fair:send_references=0`, `stationary-430`, `drift-430` and `flights-430-adamw` repeated that release's figures exactly.

### Results

Seeds 13100-13104, which the prototype had used too. Cells are Lowest / Loss / Present. The length is in Polyak steps. It was changed from 2 to 4
for its gain on tuning tasks, but after the figures for 2 were known.

| Task | Release 0.4.0 | Length 2 | **Length 4** | Worst seed's loss | Present, FedAvg |
|---|---|---|---|---|---|
| `five-percent-1150-adamw` | 78.4 / 14.7 / 93.7 | 84.6 / 0.8 / 93.6 | 84.5 / 0.6 / 93.6 | 1.4 | 88.9 |
| `multiclass-430` | 44.5 / 24.9 / 84.6 | 66.5 / 1.1 / 83.6 | 67.4 / 1.1 / 83.3 | 1.7 | 81.2 |
| `diamonds-1150` | 77.7 / 10.1 / 90.1 | 83.9 / 0.1 / 90.0 | 83.8 / 0.2 / 89.9 | 0.5 | 89.7 |
| `multiclass-drift-150` | 29.3 / 40.0 / 80.2 | 62.4 / 3.2 / 79.4 | 62.6 / 3.2 / 79.5 | 5.3 | 76.6 |
| `five-percent-drift-430` | 67.6 / 34.4 / 91.9 | 82.4 / 1.5 / 91.6 | 82.5 / 1.9 / 91.6 | 3.6 | 86.4 |
| `diamonds-drift-430-adamw` | 35.0 / 52.7 / 88.4 | 79.8 / 5.6 / 88.1 | 79.7 / 4.4 / 88.0 | 5.8 | 84.0 |
| `drift-1150-adamw` | 44.5 / 37.7 / 90.9 | 73.4 / 5.7 / 90.3 | 73.2 / 4.7 / 90.1 | 7.1 | 87.6 |
| `shared-pattern-430-adamw` | 67.8 / 20.9 / 95.3 | 75.6 / 13.4 / 95.0 | 74.9 / 14.0 / 94.9 | 18.3 | 92.5 |

With that change, `multiclass-drift-150`, `five-percent-drift-430` and `diamonds-drift-430-adamw` gave the same figures.

The trade-off under drift with AdamW, over 430 rounds of absence (seeds 13000-13004, with exact encodings). Paired errors of the loss are 0.6 to 1.6.

| Length | 0.25 | 1 | 2 | 4 | 16 |
|---|---|---|---|---|---|
| Loss / Present | 11.2 / 90.4 | 6.2 / 90.2 | 4.9 / 90.1 | 3.5 / 90.0 | 2.9 / 89.9 |

At length 2 on that task, a weight with a half-life of 150 rounds instead of 1,400 loses 3.5 ± 2.0 more, and one that never fades 0.6 ± 0.4 less.
A gradient of the previous version loses 3.6 ± 1.1 more.

### What changed from the prototype

Changes of the loss on `varied-drift-150` and `drift-150-adamw`, on seeds 13000-13005. Each run continues from one shared state at round 140,
with exact encodings, and each change is against the design of its time. In `varied-drift-150`, each member's feature means also have their own offset.

| Change, by itself | `varied-drift-150` | `drift-150-adamw` | Kept |
|---|---|---|---|
| Overdue after 4 rounds instead of 10 | -1.2 ± 0.6 | -1.7 ± 1.3 | Yes. A group lost about 10 points in its first 10 rounds away. |
| Overdue after 1 round instead of 10 | +5.0 ± 1.5 | +0.9 ± 2.1 | No |
| Length 2 instead of 1 | -1.3 ± 0.4 | -1.2 ± 0.3 | Yes |
| The stored updates keep their constraints | -0.2 ± 0.2 | -0.5 ± 0.3 | Yes, and their weight in the target, which is simpler. |
| Twice the priority | -0.4 ± 0.4 | -0.5 ± 0.2 | No. The length does the same. |
| A limit of 4 median norms instead of 2 | 0.0 | 0.0 | No. At length 1 it never applied. |
| Outputs of the candidate, if it has the lower loss | -0.4 ± 0.3 | 0.0 ± 0.1 | No |
| `max_history_share=0.49` | -1.4 ± 0.7 | -0.3 ± 0.3 | No. Opposed history could then stop training. |
| No reduction of the step size by coverage, and no release margin for absent members | +1.0 ± 0.3 | +0.3 ± 0.4 | No. Present gains 0.4-0.5, but members without references need both. |

On four seeds of `drift-150-adamw`, a priority of 1 for every absent member cost 2.7 ± 0.9, and batches of 512 rows gained 0.4 ± 0.2.

Wrong guesses:

- **That twice the nearest-neighbour distance separates groups.** It does only if a group's members are identical. In `varied-drift-150` it selected
  nobody, and the loss stayed at 20.5. A ratio of 1.3 selects the group, but by itself cost `multiclass` 3.2 ± 1.3, and 1 cost 5.7 ± 1.6, apparently
  because the sampling error of small members made them dissimilar. The radius therefore has a minimum of about one standard deviation.
- **That a median is a safe scale for each column.** It is 0 for a column that only the minority uses, which then did not count.
- **That the newest reference among similar members is harmless.** One member with a false release number would supply all of its group's rows.
  Without that rule, `outages-drift-430` loses 0.4 ± 0.4 more.
- **That the KL divergence wastes the step on the model's growing confidence.** Ignoring rows on which it has grown, or scaling the reference's
  logits, changed the loss by at most 0.3 on two tasks, and `multiclass` not beyond noise.
- **That independent columns would do harm** on inputs that they model badly. On seeds 13200-13203, at length 2:

| Task | Loss / Present without references | With them |
|---|---|---|
| `images-150`: 8 × 8 digits, three classes absent | 16.0 / 98.4 | 3.5 / 98.2 |
| `tokens-150`: one-hot Markov chains | 7.9 / 92.9 | 1.6 / 92.6 |
| `mixed-drift-150`: 64 features of rank 16 | 20.3 / 90.8 | 5.8 / 90.6 |
| `varied-drift-150` | 25.6 / 90.6 | 1.8 / 90.2 |

These all use perceptrons. Convolutions and transformers were not run.

### Other tasks

The paired change of the release's worst 10% against `send_references=0`, at length 2 unless stated. Seeds are 13000-13003 for the first two, and from 13200 for the rest.

| Task | Seeds | At the end | Mean over the second half |
|---|---|---|---|
| `multiclass`, length 4 | 4 | +1.1 ± 2.4 | -1.3 ± 1.4 |
| `regional`, length 4 | 4 | -0.1 ± 0.3 | -0.3 ± 0.1 |
| `fraud` | 4 | -1.2 ± 1.6 | +0.9 ± 0.7 |
| `stops` | 4 | +0.5 ± 0.8 | +0.5 ± 0.6 |
| `demo-shift` | 4 | +0.1 ± 0.2 | -0.4 ± 0.4 |
| `drift-shift` | 8 | **-3.9 ± 1.7** | -0.2 ± 0.4 |
| `demo-join-300` | 4 | -0.8 ± 0.8 | -0.2 ± 0.3 |
| `demo-join-300+negate` | 4 | -0.6 ± 0.4 | +0.3 ± 0.5 |
| `demo-long+late-invert` | 4 | 0.0 ± 0.0 | +0.1 ± 0.1 |
| `demo-long+negate-scaled` | 4 | -0.2 ± 0.2 | -0.1 ± 0.1 |

`drift-shift` ends 20 rounds after every member's labels have changed. At length 4, with releases that follow shifts, it falls from 65.2 to 60.6
(-4.6 ± 2.6, seven seeds). The likely cause of its fall is that groups in an outage are held to their old labels.
The servers cannot tell that from a change that spares the absent group, in which dropping the references would cost 34 to 53 points.
The `wabash` tasks, `five-weeks`, the large models and most real tasks were not run.

### Dishonest references

`benchmarks/absence_attacks.py`, at length 2, on seeds 13200-13202. The group has 4 of the 40 members, and the guarantees cover 2 attackers.

| Attack | One attacker: Loss / Present | Six: Loss / Present |
|---|---|---|
| None | 6.5 / 90.3 | 6.2 / 89.6 |
| The group's inputs, with outputs times -10 | 6.6 / 90.3 | **43.9** / 89.5 |
| Inputs near the majority's, with outputs times -10 | 7.8 / 90.2 | 13.9 / 89.7 |
| Class 1 whenever the first feature is 8 | 7.8 / 90.3 | 7.9 / 89.8 |

- Attackers that outnumber the honest members with a stand-in choose its direction. They did not harm the present members.
- **One member can plant a behaviour where no member has data.** The planted class was predicted for 99.7% of such rows, against 65 ± 32%
  without an attack. By attending and training on such rows, it reached 83 ± 17%. So it could before, but now needs no attendance.
- At length 4, the honest loss on these seeds is 4.9 ± 2.3. Two attackers with the group's inputs raise it to 8.0 ± 1.9.

### Cost

Selecting among 5,000 references of 500 columns takes 2 s of CPU and 0.7 GB. Each selected member costs two forward and backward passes of 128 rows,
because the clipping needs all norms first and the gradients are not kept.
