# The speed of the stand-in worker

**Decision: one pass over the members, several members at once, oneDNN for large linear layers with AVX-512, and a pause while a round is computed.**

## Problem

With the 100 MB model, the update for 450 absent members took 300 s of one core in each round, and their targets 718 s. A member's forward and backward pass
needs 19 GFLOP and its targets 102, so the limits at MKL's 78 GFLOP/s are 111 and 590 s. Four threads gave 2.6 times the speed. The goals were 150 s, and 400 s for 3,000 members on four threads.
In the profile, the passes took 87%, and the norms 10%. Each member was differentiated twice, because its weight depends on the limit on the steps' lengths, which depends on all members.

## Result

`benchmarks/stand_in_worker.py` at 17cef154 and efb7caba, alternately, three times each, on an otherwise idle machine on which limiting PyTorch to AVX2 changed nothing.
All rows ran at once on separate virtual cores. Cells are seconds: the median and the range.

| Width, members, threads | Update before | After | Targets before | After | Peak GB before; after |
|---|---|---|---|---|---|
| 804, 30, 1 | 17.5 (16.8-18.9) | 9.7 (9.6-10.2) | 50.6 (43.8-53.0) | 46.4 (45.5-46.6) | 1.19; 1.07 |
| 804, 90, 4 | 23.0 (22.8-23.4) | 10.6 (10.0-11.6) | 65.1 (59.3-74.1) | 49.9 (49.7-50.2) | 1.19; 1.39 |
| 804, 90, 8 | 19.3 (17.2-20.0) | 9.1 (9.0-10.0) | 41.8 (41.4-46.4) | 41.1 (39.8-42.3) | 1.20; 1.44 |
| 114, 300, 1 | 11.5 (10.2-11.8) | 5.6 (5.3-5.8) | 43.2 (37.7-43.8) | 34.2 (33.8-34.2) | 0.44; 0.43 |
| 114, 300, 4 | 10.8 (10.2-12.1) | 5.3 (5.3-5.4) | 41.4 (39.8-47.1) | 33.9 (33.7-34.6) | 0.44; 0.43 |

Extrapolated from these, 450 members take 146 s on one core, and 3,000 take 353 s on four threads. The rows with 4 and 8 threads ran only two members at once, because
the estimate of a member's memory counted the weights' transposes. That is corrected, and was not timed again.

On a busy machine with AVX-512, one run of 450 members on one core took **96 s** for the update, with 464 passes, and 439 s for the targets.
The update of 20 members differed from the earlier code's by 1.2e-7 of its norm with MKL, and by 1.9e-5 with oneDNN.

## Each change by itself

One run each on the busy machine, with 30 members and width 804.

| Change | Update | Targets |
|---|---|---|
| Before, one thread | 17.6 | 45.7 |
| One pass, with norms and sums in cache-sized runs of float32 | 10.2 | 44.1 |
| Also oneDNN | 6.9 | 29.3 |
| Also three threads within the operators | 5.2 | 18.4 |
| Those threads for three members instead | 3.0 | 11.9 |

## One pass

| Option | Outcome |
|---|---|
| The last round's weights | Not built. A member whose step has grown would exceed the limit for a round. |
| Norms from activations and output gradients | Not built. It needs a rule for each operator, and still a second pass. |
| Defer each member that might be limited | Not built. The first 5% of all members would always be deferred. |
| **Add each step with the limit so far, and correct those whose length changes** | Chosen. 3% of 450 members needed a second pass, and 23% in the worst run, of a small model. |

A correction subtracts, which would leave the rounding errors of an extreme step. If a step that was added exceeds 16 times the final limit, the sum starts again.
So a member that is first in the order can cost a second pass, as before, but gains no influence.

## Operators

On an AMD EPYC with AVX-512, a product of 128 x 804 x 804 runs at 78 GFLOP/s in MKL, 93 in OpenBLAS, 149 in oneDNN, and 178 there with a packed weight.
**A wrong guess:** that 78 was the core's limit.

| Option | Outcome |
|---|---|
| A 1 x 1 convolution | No faster than MKL. |
| **`aten.mkldnn_linear`** | Chosen. PyTorch has its derivative. |
| `mkldnn._linear_pointwise` with a derivative of our own | 10% faster still, but private. |
| Packed weights | Not built. They need another copy of the model. |
| oneDNN limited to AVX2 | 30.5 s against MKL's 29.6, so it is used only with AVX-512. No Intel CPU was measured. |
| oneDNN from 256 x 256 | No gain on one thread, and twice the time on three. It starts at 512 x 512. |
| Never trimming the heap | Under 5%. |

## Threads

**A wrong guess:** that concurrent members always help. At width 32, three threads took 9.8 s for targets that one computes in 3.4, because they contend for the GIL.
They now run only if the mean operation has 128 KiB. A program that writes to its weights, and an operator's own module, run one member at a time.

Eight threads store the targets while the next are computed. With 40 members on three local servers, the first result came after 7.5 s instead of 8.9, in one run each.
The gain should grow with the round trips between sites, which were not simulated.

## Priority

One server on two cores, `benchmarks/round.py local --servers 1 --members 100 --live 50 --rounds 8 --stand-ins --downloads headers`. The rounds follow each other without a gap,
and the worker always has work. Cells are the ranges of rounds 5 to 8.

| Worker | Runs | Close to publication (s) | Worker's CPU in a round (s) |
|---|---|---|---|
| None | 1 | 5.0-6.1 | |
| Normal priority | 5 | 11.1-13.9 | 13-19 |
| Nice 15 | 3 | 7.9-12.6 | 7-12 |
| `SCHED_IDLE` | 1 | 6.6-8.1 | 3-5 |
| **Nice 10, and a pause from the close to the publication** | 3 | 5.1-7.6 | 2.7-3.8 |

**A wrong guess:** that a high nice value would do. The worker still got half of a core or more, and one sample showed two compute workers on the other core.
`SCHED_IDLE` would leave it 0.3% beside any busy process. A pause never outlasts the time since the last one, or 120 s.

The cost: in these rounds of 12 s on saturated cores, a stand-in represented 2 of 50 members instead of 12 to 15. A round of ten minutes pauses the worker only for its close.

## What remains

- Without AVX-512, the update takes 1.3 times its arithmetic, and the targets 1.2. Only fewer rows or a lower precision would gain much, and both change the results.
- For the 100 MB model, 1 GiB holds four or five members. Further threads work within the operators, and gain little.
- Each model's worker still has half of the cores, and pauses only for its own model's rounds. The others' rounds have only their higher priority.
- The worker's peak was 0.8 GB of anonymous memory with one thread. The capacity check's estimate is fitted to that, and does not know a program's activations.
