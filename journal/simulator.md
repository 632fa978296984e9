# The simulator and its baselines

## Speed

Hundreds of runs were needed. Local SGD is batched over members: parameters are one flat float32
row per member, a layer's bias is the last row of its weight matrix, and members are trained in
chunks that fit the L2 cache. A `wabash` round trains 336 members in 75 ms, and a 600-round run with
the real aggregator takes 147 s on one core of an AMD EPYC VM (AVX-512 kernels). A member's batches
depend only on the seed, the round and its index, so a real cluster trains on the same batches.

Exploration used 120-member scenarios of 5-15 s. Their seeds differ more than most options do:
`calm` gave 84 on seeds 0-2 and 76 on seeds 3-6, and the hard seeds revealed that the step size was
too small early on.

## The pooled reference

Adam with every group sampled equally gave the worst 10% of `wabash` only 86.2 (seed 0), a reference
that would have flattered every result. Weight decay of 0.1, a learning rate of 0.004 and a majority
share of 0.3 gave 88.0. Its learning rate is then tuned per scenario like any baseline's step size.

## Baselines

They are our own implementations of the published rules, each followed by the same server momentum
and step size, which hill climbing tunes on seed 0. Their other parameters are not tuned: q = 2 for
loss weighting, alpha = 0.1 and three rounds of history for FedFV, and epsilon = 0.1 for FedMGDA+.
Tuning on one seed sometimes picks a step size at the edge of divergence: FedMGDA+ in `deep` has
61.9 on seed 0 and 54.9 over three seeds, and loss weighting in `digits` 90.1 and 79.5.

## Held-out scenarios

`multiclass` and `regional` were first run with our aggregator after the defaults were frozen, and
the one later change, the limit on overfitting, does not act in them. They give the lowest share of the gap closed (57%) and the only clear
loss to a baseline (3.6 points). In `regional` the step size anneals from about 60 to under 10, while
the winning baseline keeps 128, so annealing may be too early for long runs of single small steps.
