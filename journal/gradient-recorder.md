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
therefore took an XXH3 checksum before and after each step, and so does the current one. Accelerators use an
integer sum in which each word is multiplied by a key for its index. Without the keys it missed permutations.

In between, CPU tensors from 256 KiB got a copy-on-write snapshot after each step, for 2 µs, and a storage's
reference count was taken to show that no view existed. Twenty-two kinds of layer in three precisions trained
bit-identically with that. It was still wrong twice, and is removed: a DLPack view or a raw pointer
[wrote past the snapshot](bugs/retained-pointer-leak.md), and two threads that requested a mutable pointer
[aborted PyTorch](bugs/snapshot-thread-crash.md). After a step that raised, the weight change is sent.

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
and are not compared. An L2 penalty is part of the objective and is kept. Each gradient is
[weighted by its step's rate](bugs/shared-parameter-rates-ignored.md), so plain SGD sends its weight change, up to rounding.

## Cost

The targets are one copy of the trainable tensors and 5% of the time.

**The roofline.** For 100 MB on one core, the addition takes 6.2 ms and a checksum 5.8 ms, against 3.5 ms
for the fastest read. With batches of 64, an AdamW step of the 25M perceptron takes 280 ms. The addition
alone is 2.2% of that. Two checksums make it 6.4%, and even two bare reads 4.7%, before the work of each
round. For 100,866 parameters, bare hooks that only add and hash cost 3-4% with AdamW and 4-7% with SGD.

`benchmarks/recorder.py` gave these medians of the added CPU time, for each run on an otherwise idle
virtual machine. Several tasks ran at once, and single pairs ranged from -41% to 89%.

| Model, with AdamW | Training, checksums only | Training, with snapshots | Whole rounds, with snapshots |
|---|---|---|---|
| Perceptron, 25M | 22, 15, 31% | 11, 2, -5% | 5.1, 4.7, 2.4% |
| Transformer, 3.2M | 6, 2, 4% | 6, 5, 2% | -10, 3, -1% |
| Perceptron, 100,866 | 12, 6, 7% | 8, 9, 10% | 8, 6, 9%; in longer runs 4.5, 2.3, 2.9% |
| Perceptron, 1,186 | 8, 8, 9% | 8, 10, 9% | |
| Sparse embedding, 25M, Adagrad | 185% (one run, busy machine) | 42% (the same) | 26, 22% |

With SGD, the two small perceptrons' training takes 10-17% longer. On the busy machine, the 25M one's took 14%
longer instead of 18%, and the sparse embedding's 156% instead of 1,120%. Small models still miss 5%, since they
have no tensor that is worth a snapshot. So do sparse embeddings, whose addition repeats the work of an SGD step.

Reusing lists of checksum functions between steps, with no Python code for each tensor, took the
100,866-parameter step from 8.5% to 6.7% with AdamW, and from 12.1% to 11.7% with SGD. That was not worth
its 60 lines and its second copy of the detectors' state.

**Removing the snapshots.** `benchmarks/recorder.py rounds --repeats 3` ran alternately with and without them, three times
each, on a machine that other tests kept busy. Cells are each run's median of the added CPU time. Only the sparse
embedding's differences exceed the noise; the checksums-only column above is the better estimate for dense training.

| Model | With snapshots | Checksums only |
|---|---|---|
| Perceptron, 25M, AdamW | 19, -9, 17% | 6, 17, 7% |
| Perceptron, 25M, SGD | 4, 4, -8% | 2, -11, 2% |
| Transformer, 3.2M, AdamW | 0, -22, 4% | 0, -5, -4% |
| Transformer, 3.2M, SGD | -6, 5, 2% | -2, 22, -1% |
| Perceptron, 100,866, AdamW | -8, 19, -3% | -12, 9, -5% |
| Perceptron, 100,866, SGD | 2, 9, 11% | 48, 34, 3% |
| Sparse embedding, 25M, Adagrad | 25, 22, 23% | 103, 154, 167% |
| Sparse embedding, 25M, SGD | 84, 102, 94% | 344, 450, 491% |

**Memory.** `record_update` needs the base for the norm and for a fallback, and now keeps its large tensors in a
temporary file. Writing 100 MB there took 36 ms, and a new NumPy copy 76 ms. Its added peak fell from 202 to
106 MB with `MALLOC_MMAP_THRESHOLD_=131072`, and from 238 to 147-160 MB with glibc's default. New pages for the
sums cost 63 ms per 100 MB, and a reused buffer 12 ms.
