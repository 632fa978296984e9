# Gram matrices with thousands of rows

## Problem

At 5,000 rows, one layer's matrix is 200 MB in float64 and 50 MB as a packed float32 triangle. Workers held dense matrices, every pass rebuilt each layer through M x M index arrays, and every close sent a whole triangle from each server to the coordinator.

## Changes (02fdd93)

Each stage ran alone, in six alternating runs on a saturated AMD EPYC VM. Times are CPU seconds. A first touch of memory cost up to several seconds per GB there, which explains the wide ranges.

| Stage | Change | Before | After |
|---|---|---|---|
| Worker, 5,000 new rows | Passes of at most 2.1 million entries a layer; only new rows are held | 521 MB | 150 MB |
| Last reduce, 5 layers, 64 of 5,000 rows replaced | float32 triangles, compacted in place; workers apply the plan's row order | 3.7-6.0 s, 1,648 MB | 0.08-0.16 s, 422-475 MB |
| The same with 600 rows | | 43-53 ms | 5-8 ms |
| Its response, 5,000 rows | The coordinator keeps the whole-model matrix | 50 MB | 1.3 MB |
| Solve of one layer, 5,000 rows | Layers are unpacked one at a time; three solves run at once | 0.6-4.2 s, 594 MB | 0.8-2.8 s, 529 MB |
| Verification | The coordinator does it from the row norms | A stage on all servers | None, unless a layer fails |

The solve's time is a tie: it is dominated by touching two dense matrices. qp-solver.md has the solver itself.

## Other costs per member

With 5,000 members, 3,500 of them live, planning takes 21-127 ms, decoding the admissions 33-47 ms, decoding the solve request 50-62 ms and encoding the checkpoint 22 ms. The assessment takes 0.6-2.7 s and up to 640 MB. Wrong guess: that JSON would matter; only the weighted sum's vectors became base64.

Two background costs of the control process were larger (75815b7). The catalog scan of every second took 0.3 s with 8,500 objects. It now takes 0.16 s, and scans are limited to 1,000 objects a second. Python's full garbage collection took 0.1 s for the imported modules alone, which are now frozen.

## After a failure

A new coordinator computed every row again: 5.5-7 s of the reference load's 12 s from close to downloadable.

| Option | Assessment (only the last was built) |
|---|---|
| Recompute only the lost layers | Needs a row set per layer, and the largest layer can be 40% of the model. |
| Keep each layer on two servers | Covers the loss of any server, but doubles the reduce stage and its memory in every round. |
| The coordinator keeps no layers, and its successor resumes the others' (dff0726) | Adds no traffic to a healthy round. The loss of another server still recomputes every row. |

Two changes to the degraded read were measured and dropped. Opening a shard once per request cut a record from 10-15 to 6-10 microseconds, and one `decode` in place of four `reconstruct` calls cut a stripe from 27-45 to 15-25. By extrapolation each saves under 2 core-seconds of a reference round, and `decode` returns no codec headers.

[Later](lost-tiles.md), only the lost layers were recomputed.

## With a third of the constraints active

The measurements above had almost none. With 1,800 of 5,000 active, in CPU seconds on one core:

| Change | Before | After |
|---|---|---|
| One system of 1,800 variables: NumPy's LU, against SciPy's Cholesky (NumPy's own took 0.07) | 0.09 | 0.04 |
| A layer's solve and margin: that, and bordering the last factor while under a fifth of the variables change | 2.2 | 1.2-1.6 |
| The assessment: one solve without the 52 likeliest blocking rows, in place of 26 solves that flagged nobody | 16 | 2.2-4.3 |

## Solving in packed storage

Solving still took 6-8 s on nine servers, and a server 4.4 GB. In a profile of the stages after the close, 30%
of the CPU time was page faults: new memory took up to 4 s per GB in these VMs. Each solve pickled 50 MB and
unpacked them into 200 MB, only three ran at a time, and each task held an 87 MB tile of all rows.

| Change | Before | After |
|---|---|---|
| Above 1,024 rows, the solvers use the packed matrix, which workers map read-only. New rows take the slots of removed ones, so nothing is compacted. Solve stage: time; system time | 6.1-6.9 s; 5.5-10.3 core-s | 3.3-3.6 s; 1.9-2.3 core-s, with the next row |
| Repeated products are cached, and a failed margin's multipliers start or rule out the next. One layer | 1.4 s | 0.7 s |
| Gram tasks take blocks of kept rows, in reused buffers. The stage | 5.1-5.7 s; 25-29 core-s | 4.3-4.4 s; 22 core-s |
| Passes read blocks of 40 MB, all but one twice. The stage, which is **slower** | 1.0-1.2 s | 1.3-1.4 s |
| All of these, and [one copy of Numba](compiled-kernels.md). Memory of a server | 2.25 GB | 1.55 GB |

The stages ran twice each, on three servers with 8 workers that shared six busy cores: 5,000 rows of which 150
were new, and 830,000 values in 13 layers. A whole round of 5,000 members and 2.5M values on nine servers, with
three workers each, then took 3.7 s to solve and 1.9 GB. Its 32 cores did not keep up with the uploads, so 26 s
of Gram rows remained at the close.

Packed storage alone made one solve slower (1.2 to 1.4 s), because each product converts its strips to float64.
A dense float32 matrix would have been simpler, but doubles the memory of every layer between rounds.
