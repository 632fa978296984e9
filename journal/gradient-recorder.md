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

An optimizer can also add noise inside `step` and leave `grad` private. That cannot be observed, so only known
steps are recorded.

| Which steps | Outcome |
|---|---|
| Those of `torch.optim` and transformers | The first version. Lion, 8-bit Adam, `ZeroRedundancyOptimizer` and any subclass that clips before `super().step()` sent weights. |
| Any step that draws no random number, observed with a dispatch mode | Not built. It misses masks and noise that was drawn earlier. |
| **Chosen:** a list of packages, the inherited step inside a subclass, and an attribute for consent | 216 optimizer classes of PyTorch and seven packages gave the independently computed sum, and unchanged training. Lookahead, schedule-free and Ranger optimizers still send weights. |

A listed wrapper, such as SAM, does not count as known: around Opacus it would see the private gradient.
Its inner optimizer is recorded.

## Detecting other writes

`Tensor._version` misses writes through `.data`, the usual way to add noise. Sampled values miss a
write to one embedding row. A copy of the parameters would exceed the memory limit. The first version
therefore took an XXH3 checksum before and after each step. Accelerators still do so with an integer sum,
which misses a pure permutation; that path was tested only on a CPU.

Copy-on-write storage was rejected on paper, because it would move memory under NumPy views. That was half
wrong. A storage's reference count shows such views, and a snapshot that is dropped before the next write
moves nothing. CPU tensors from 256 KiB now get one after each step, for 2 µs. If the address is the same
at the next step, no code has requested a mutable pointer. Otherwise the two copies are compared, so a
checkpoint, an idle clamp or a swapped-in average causes no fallback.

| Hazard | Handling |
|---|---|
| A storage from `torch.load` crashed the process when it was copied on write. | A storage that is not resizable is replaced by a clone first. |
| Compiled kernels and the CPU's LSTM request mutable pointers in every batch. | A tensor gets checksums unless the previous batch only read it. |
| A Flower client ends with `Tensor.numpy`, which would copy every tensor. | It gets snapshots only for sparse gradients. |
| The functions are private, and conda-forge's PyTorch 2.4.1 lacks one. | A self-test selects checksums. |
| After a step that raised, neither a snapshot nor a checksum covered later noise. | The weight change is sent. |
| Native code that keeps a raw pointer without its tensor | Not detected. |

Twenty-two kinds of layer in three precisions trained bit-identically with snapshots, as did Inductor,
accelerate, PEFT, SAM, weight averages, steps inside the backward pass and checkpoints in a thread.

Checksums also connect a Flower client's parameters to its arrays, so the module may be created
inside `fit`. Equal values caused two needless fallbacks: a personal model's zero biases against the shared
zero BatchNorm means, which are now recognized by name; and several LayerNorm weights whose steps were all
rounded away, which need no gradient.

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
