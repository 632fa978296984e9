# Why small groups are learned late

`wabash-adamw` reached 78, against 86 in `wabash` and 89 pooled. Figures are paired changes of the release's worst 10% in points, ± the
standard error. With 1 to 6 seeds, changes under a point are mostly noise. Scratch tasks: `medium-adamw` is `wabash-adamw` with 160 members in
four groups and three blocks of width 32, and `drift-220` is `drift` with 220 rounds and one shift.

## Oracles

Wrong guess: that AdamW is the cause. `wabash` also has 600 rounds instead of 120, so each group has several more periods of attendance.

| Seeds from 15500, float32 | `wabash-adamw` with smaller large members (1 seed) | `medium-adamw` (3 seeds) | The same (6 more seeds, with longer outages) |
|---|---|---|---|
| Absolute | 77.7 | 80.4 | 71.8 |
| No outages | **+7.1** | **+3.3 ± 0.3** | **+9.7 ± 1.8** |
| The SGD members of `wabash`, for the same 120 rounds | +2.3 | +2.1 ± 0.3 | |
| No reduction of the step size by coverage | +0.8 | -0.1 ± 0.1 | +1.4 ± 1.7 |
| That, and steps of up to 10 typical norms (6 in the last column) | +0.2 | +0.7 ± 0.8 | +1.7 ± 0.9 |
| That, and a priority exponent of 3 with a bound of 200 | | +2.1 ± 0.5 (*) | +1.7 ± 1.9 |
| That, and whitening each layer's inputs by the updates' G Gᵀ, to the power -1/2 | | | +4.3 ± 1.8 |
| That whitening alone; to the power -1/4 | | +2.1 ± 0.4; +0.8 ± 0.6 (*) | |
| Pooled | | +6.2 ± 0.8 | |

(*) Without references, which by itself gives -0.1 ± 0.2.

- **Attendance holds most of the gap.** Even without outages, the first column reaches only 84.8. So 84 needs nearly the whole gain of that oracle.
- **The groups are underfitted:** their training accuracy is 81 to 90, at most 4 points above their test accuracy.
- **The step size collapses.** In one run of `wabash-adamw`, it fell from 119 in round 25 to 1 in round 119, and the worst 10% stayed at 79 from round 54.
  The alignment is below 0.1 even for steps that are much too short, so its target of 0.2 × (1 - coverage) is never reached.
- **Whitening is the largest gain that needs no more attendance.** It was not built: the servers would need a pass over whole tensors before the
  Gram matrices, and quantized steps a new proof of their cosines. Input statistics from references and a diagonal metric were not tried.

## The change: members with a similar present member do not reduce the step size

Coverage counted every overdue member. Most of them have an outage of their own while their group attends, and then nothing forgets them. The
stand-in worker already lists those members, so the list is now an input of the round, and a field of its report.

| Seeds from 15610, default encodings | Seeds | **Without similar members** | Also without members that have a stand-in |
|---|---|---|---|
| `wabash-adamw` | 2 | +1.5 ± 1.5 | +1.3 ± 1.3 |
| `fraud` | 3 | +0.7 ± 0.9 | +2.4 ± 0.6 |
| `multiclass` | 3 | +0.8 ± 0.4 | +0.9 ± 0.5 |
| `wrong-labels` | 2 | +1.7 ± 0.1 | +1.7 ± 0.4 |
| `drift-220` | 2 | -2.1 ± 0.5 | -0.1 ± 1.1 |
| `demo-epochs+negate-scaled`; `+invert` | 6 | 0.0 ± 0.3; +0.3 ± 0.1 | About the same |
| The absent group's largest loss in `stationary-430` | 6; 5 | 0.3 ± 0.2 more | 0.5 ± 0.3 more |
| The same in `multiclass-drift-150` | 6; 5 | 0.7 ± 0.2 more | 0.5 ± 0.5 more |
| The same in `drift-430` | 2 | 0.5 ± 0.0 more | 1.0 ± 0.3 more |
| The same in `outages-drift-430` | 2 | 0.1 ± 0.9 more | 1.0 ± 2.2 more |

In those four absence tasks, the lowest worst 10% change by -0.3 to +0.7. The second column learns more and forgets more. The first was chosen because
absent groups come first. Its confirmation:

| Seeds from 15620 | Seeds | Release: worst 10% | Latest: worst 10% | Release: mean |
|---|---|---|---|---|
| `fraud` | 3 | +2.8 ± 1.2 | +0.4 ± 0.6 | +1.2 ± 0.4 |
| `multiclass` | 3 | +0.5 ± 0.2 | +0.3 ± 0.2 | +0.3 ± 0.0 |
| `wrong-labels` | 3 | +0.3 ± 0.8 | +0.9 ± 0.3 | +0.3 ± 0.1 |
| `drift-220` | 3 | +0.3 ± 0.4 | +0.5 ± 0.7 | +0.2 ± 0.3 |
| `demo-join-300`, whose late member gains 1.9 ± 1.7 | 3 | +0.4 ± 0.8 | -0.2 ± 0.3 | 0.0 ± 0.1 |
| `bookings` | 2 | -0.6 ± 0.8 | 0.0 ± 0.2 | -0.2 ± 0.3 |
| `drift-430`, at the lowest point; its absent group loses 1.3 ± 1.4 less | 2 | 0.0 ± 0.4 | | |

The reduction cannot be removed. Without references, that costs the lowest worst 10% of `stationary-430` 4.6 ± 4.1 points (3 seeds).

## What failed

On `medium-adamw`, with 3 seeds and no reduction by coverage:

| Change | Release | Latest |
|---|---|---|
| Damping the span of the live updates, as a natural gradient: strength 10; 100 | -1.2 ± 0.7; -1.6 ± 1.4 | -0.7 ± 0.8; -0.3 ± 0.4 |
| The same at 30, with the stored updates | -0.1 ± 0.5 | -0.1 ± 0.4 |
| Momentum 0.9 | -0.6 ± 1.0 | +0.1 ± 0.4 |
| An alignment held at -0.1 | +0.2 ± 0.3 | -0.4 ± 1.0 |
| `staleness_half_life=10` | +0.5 ± 0.0 | -0.3 ± 1.1 |

A priority exponent of 3 with longer steps added nothing to the mean of seven synthetic tasks (one seed each: +1.6 against +2.1 without them). Averaging
15 versions instead of 5 for a candidate would add about 0.2.

## Ablations

On `medium-adamw` without references, with 3 seeds. No mechanism was removed.

| Without | Release | Kept because |
|---|---|---|
| History | -3.7 ± 1.0 | |
| The projection | -3.1 ± 0.5 | |
| Layer scales | -0.5 ± 0.3 | They gain 39 points [with embeddings](fairness-components.md). |
| The limit on influence | +0.2 ± 0.2 | It bounds dishonest members. |
| The lower bound of 1 on priorities (0.3² instead) | +0.3 ± 0.3 | The five largest lose 0.8 ± 0.3. |

## Next

The release often trails the moving average by 1 to 2 points in these tasks. Its margin for absent members still counts those with a similar
present member. Leaving them out there too was not tried.
