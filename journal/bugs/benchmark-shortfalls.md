# Three shortfalls of the fairness benchmarks (open)

**Found by** the project's own benchmarks, on release 0.3.0. The fixes of 0.4.0 [leave the scores](../fairness-comparison.md) of these tasks
unchanged (`large` and Opacus were not run again), no fix has been
attempted since, and the last two have no test. The first has a scripted case, which is expected to fail, in
`tests/known_issues/test_open_short_runs.py`.

| Shortfall | Earlier attempts |
|---|---|
| Since ed9fbb7, 3-4 of 5 `strikes` runs end on their first release, and the release of `wabash-adamw` is 1.8 ± 0.8 points lower. | [release-decision](../release-decision.md) |
| The worst 10% of `large` end at 45 in one run of five, and those of `wabash-adamw` at 75 against a mean of 93. | [absent-members](../absent-members.md) |
| `wages` is 5.2 points behind 0.1.0, and `bookings-kinds` 5.4 behind 0.2.0. With Opacus, the worst 10% trail FedAvg by up to 3.5. | [fairness-results](../fairness-results.md) |
