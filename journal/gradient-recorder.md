# Recording gradients from an unchanged loop

Adam rescales each coordinate differently for each member, so its weight change is not a gradient, and
the projection finds little that members share. The adapters therefore send the negated sum of the
applied gradients, at the norm of the weight change. A gradient that is read at the wrong point, or
sent after the program has noised its weights, discloses what the member meant to withhold.

## Where to read the gradient

| Option | Fault |
|---|---|
| A backward hook | Sees Opacus's gradient before clipping and noise. |
| A global hook before the step | Misses a closure's gradient, and runs before the optimizer's own pre-hooks, which may add noise. |
| A global hook after the step | Nesterov SGD with `foreach` has overwritten `grad`, and the optimizer's own post-hooks may already have noised the weights. |
| **Chosen:** innermost hooks on each optimizer, and a wrapper around the closure | Needs two private attributes for the order. The tests pass on PyTorch 2.4.1 and 2.13. |

An optimizer can also add noise inside `step` and leave `grad` private. That cannot be observed, so only
the steps of `torch.optim` and transformers are recorded. Members with Lion or 8-bit Adam lose the gain.

## Detecting other writes

`Tensor._version` misses writes through `.data`, the usual way to add noise. Sampled values miss a
write to one embedding row. A copy of the parameters would exceed the memory limit. Copy-on-write
storage is private, and would move memory under NumPy views. None of these was built. The recorder
takes an XXH3 checksum before and after each step: 5.3 ms per 100 MB, against 5.3 and 4.2 ms for
weaker integer sums in NumPy and PyTorch. Accelerators use an integer sum, which misses a pure
permutation; that path was tested only on a CPU.

The same checksums connect a Flower client's parameters to its arrays, so the module may be created
inside `fit`. The first version took a personal model's zero biases for the shared model's zero
BatchNorm means, and fell back to weights. Statistics are now recognized by name.

## Weight decay and parameter groups

Policy version 3, AdamW, at most 6 steps in each of 80 rounds, seeds 0-2. Cells are the worst 10% and
the mean; differences under 3 points in the worst 10% are noise.

| Members' setting | Update | `bookings` | `stops` |
|---|---|---|---|
| Decay 0.1 | Without decay | 73.0 / 95.0 | 52.3 / 67.5 |
| | Decay added | 74.8 / 95.3 | 54.3 / 68.6 |
| Decay 1 | Without decay | 72.3 / 95.0 | 52.6 / 67.6 |
| | Decay added | 66.8 / 91.0 | 45.0 / 65.7 |
| All but the head at 0.1 times the rate | No ratio | 72.5 / 94.3 | 52.2 / 67.0 |
| | Ratio kept | 71.8 / 94.2 | 50.7 / 66.3 |
| Embeddings at 10 times the rate | No ratio | 72.5 / 95.3 | 52.6 / 67.6 |
| | Ratio kept | 74.5 / 95.1 | 54.0 / 67.7 |

Decoupled decay is dropped. Its gain at 0.1 is within noise, it costs 5 to 8 points at 1, and it is no
part of the gradient that the step must not conflict with. Its effect over thousands of rounds was not
measured.

The ratios tie, and are kept by argument: without them, a backbone that a member trains at 1% of the
head's rate would move as fast as the head. Rates of different optimizer classes have different units
and are not compared. An L2 penalty is part of the objective and is kept. Plain SGD at a constant rate
therefore sends its weight change, up to rounding.

## Cost

The memory is one float32 sum per trained value. The target for time was 5%, and perceptrons with
small batches miss it. `python benchmarks/recorder.py --repeats 9`, on one thread of a busy machine,
gave these medians of the added CPU time. Single pairs ranged from -35% to 92%.

| Model | Parameters | Batch | AdamW | SGD |
|---|---|---|---|---|
| Perceptron | 1,186 | 32 | 10% | 13% |
| Perceptron | 100,866 | 64 | 8% | 11% |
| Perceptron | 25 million | 64 | 19% | 16% |
| Perceptron | 25 million | 256 | 2% | 7% |
| Convolutional | 223,490 | 32 | -1% | -3% |
| Transformer | 3.2 million | 32 | 6% | 4% |

Whole member loops with AdamW and batches of 64 took 16% (-3 to 27) more CPU time at 100,866
parameters, and 11% (-6 to 33) at 25 million, in seven alternating pairs. Timers inside the recorder,
which miss its effect on the caches, gave 6.2% and 8.4% of the training. For the large model that is
2.2% for the additions, 3.0% for the checksums, and 3.2% once per round of five steps. The checksums
stay, because the privacy rule rests on them. New pages for the sums cost 63 ms per 100 MB, and a
reused buffer 12 ms.
