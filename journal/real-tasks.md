# The real tasks of the fairness benchmark

The synthetic scenarios share one generator, one network and equal numbers of SGD steps. On the first
four real tasks, the policy of version 0.1.0 let the mean fall 14 to 44 points below its best (seed 0).

## Choosing the tasks

Local learning rates were chosen on seed 0 with FedAvg, uniform averaging and pooled training.
No default was chosen with a result of `stops` or `diamonds`.

- Most tables include the member's own attribute, such as the airline, as a feature. It is constant
  within a member, so only aggregation can learn its effect. That makes the gaps far larger than in
  the scenarios: FedAvg leaves the worst 10% of `flights` and `bookings` near 0%.
- `stops` with BatchNorm put FedAvg's mean below chance (48.8), probably because a member's batch
  statistics cancel a feature that is constant within it. It uses LayerNorm, and `wages` BatchNorm.
- `bookings` with a learning rate of 0.001 left the largest members at 76.7 under FedAvg, and at 96.8
  with 0.005. In `flights`, none of three optimizer settings took them above 63, against 89 pooled.
  So part of its gap is the speed of optimization, not fairness.
- `strikes` first predicted the flight phase, which reached only 32-36%.

## Tuning the baselines

- Tuning on one seed chose unstable settings: the loss-weighted average reached 70.1 in `fraud`, and
  79.0 once tuned on three seeds.
- In `wages`, every setting that we tried scored an AUC of 50, probably because the baselines apply
  their momentum to BatchNorm's variances too. A lead over that means nothing, so the task is left out.
- In `wabash-adamw`, uniform averaging gave 57.4-57.9 at every step size from 0.25 to 32, and we stopped
  the search.

## Cost

Members take turns with one module, whose tensors are views of one parameter, so that an optimizer
step is one fused call. A run of a table takes 15-50 core-seconds, and one of `strikes` about 140. Running its
frozen layers in oneDNN instead of MKL took five rounds from 38 to 28 core-seconds.

A round of `wabash` through three local servers took 37 core-seconds on a loaded VM. A RAM disk gained
nothing by itself. With each process also pinned to one core and 128 upload threads, it took 13 to 19.
