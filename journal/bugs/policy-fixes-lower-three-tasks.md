# Fixes of the policy lowered the scores of three tasks (open)

**Found by** the project's [comparison with release 0.3.0](../fairness-comparison.md). Each task's worst seed was then run on every commit that
changed `aggregation`. No fix was attempted, and the commits stay, because each fixes a wrong answer. There is no test.

| Task | How it showed | First commit |
|---|---|---|
| `tiny-16x+negate-scaled` | On seed 9100, the release's worst 10% end at 41 instead of 72, and its mean at 49 instead of 82. The member that negates its updates and triples its losses is no longer named, and nothing is restored. Three BLAS kernels give 41-42. The other seeds change by -2.8 to +5.4. Its inflated first loss probably protects it. | faa01cf, [worst-off-member-relaxed](worst-off-member-relaxed.md) |
| `demo-shift` | In the 20 rounds after the shift, the release's worst 10% are 2.8 ± 0.9 points lower, and its mean 4.1 ± 1.6. The latest version's mean does not change. | c769d9d, which has several fixes |
| `digits-40-join-300` | On seed 9103, the late member scores 6 instead of 89 after 40 rounds, with one more restore. It reaches 92 after 70. Two other BLAS kernels give 88-89 after 40, and the other seeds do not change. | 34a76d7, [rolled-back-update-applied-again](rolled-back-update-applied-again.md) |
