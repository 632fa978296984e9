# Policy version 5: what the bug fixes cost

Version 5 changes the policy only to fix bugs; `bugs/` has one file for each. Several of them limit history or
priorities, so they could have cost the worst-off members accuracy. They were therefore measured together, paired with
ce98c64 on seeds from 8000, which no tuning used, with `run_task` of `benchmarks/fairness_support/runs.py`.

Figures are points, ± the standard error of the paired difference. The first is ce98c64's worst 10% of the release.

| Task | Before | Release: worst 10% | Release: mean | Latest: worst 10% | Latest: mean | Seeds |
|---|---|---|---|---|---|---|
| `demo` | 78.7 | -0.0 ± 0.1 | -0.0 ± 0.1 | -0.2 ± 0.2 | -0.0 ± 0.0 | 5 |
| `small` | 83.2 | -0.8 ± 1.1 | -0.1 ± 0.1 | -0.7 ± 0.4 | +0.0 ± 0.1 | 15 |
| `demo-shift` | 60.7 | -0.1 ± 0.2 | +0.0 ± 0.1 | -0.0 ± 0.1 | +0.1 ± 0.1 | 5 |
| `demo-join-300` | 78.0 | -0.4 ± 0.7 | -0.0 ± 0.1 | -0.0 ± 0.6 | +0.1 ± 0.1 | 5 |
| `digits-40-join-300` | 91.7 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | +0.0 ± 0.0 | 5 |
| `tiny+invert` | 59.3 | +0.0 ± 0.1 | -0.3 ± 0.4 | +0.2 ± 0.3 | -1.1 ± 1.2 | 5 |
| `demo-long+negate-high-loss` | 81.9 | -0.1 ± 0.4 | +0.1 ± 0.1 | -0.1 ± 0.3 | -0.1 ± 0.1 | 5 |
| `logistic-20+late-invert` | 96.9 | +0.0 ± 0.0 | +0.0 ± 0.0 | -0.0 ± 0.0 | +0.0 ± 0.0 | 5 |
| `wrong-labels` | 81.2 | -0.3 ± 0.3 | +0.1 ± 0.1 | -0.5 ± 0.5 | -0.1 ± 0.1 | 5 |
| `drift` | 81.4 | +0.9 ± 0.9 | +0.1 ± 0.2 | -0.1 ± 0.6 | -0.0 ± 0.1 | 5 |
| `long-absence` | 78.0 | -0.4 ± 1.0 | -0.0 ± 0.2 | -0.6 ± 0.7 | -0.0 ± 0.1 | 15 |
| `fraud` | 81.9 | -0.4 ± 0.5 | +0.0 ± 0.1 | +0.2 ± 0.3 | +0.1 ± 0.0 | 5 |
| `wabash-short` | 80.0 | -0.8 ± 0.4 | -0.1 ± 0.1 | -0.7 ± 0.7 | -0.1 ± 0.1 | 5 |

- `small` and `long-absence` got ten more seeds, because their first five gave -3.1 ± 3.3 and -2.4 ± 2.2.
- `wabash-short` is two standard errors lower. Prototypes of the limit on history in the momentum also cost `wabash` 0.3
  points, so a small real cost is likely. It is kept, because the limit is a documented guarantee.
- The measured tree had neither the later reset of smoothed losses after a restore, nor the changes to the release rule.
- Not run: the full `wabash`, `wabash-adamw`, the real data sets, `min-norm`, and all attacks but those above.
  [fairness-comparison.md](fairness-comparison.md) has the later comparison on 134 tasks.
