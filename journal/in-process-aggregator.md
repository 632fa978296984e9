# FairAggregator's memory layout

## Problem

`FairAggregator` should handle 400 updates of 25M parameters on 8 cores at least 5x faster than the FedLF reference implementation. It must also keep each member's last update as history, although callers may reuse their arrays.

All figures are from a shared 32-core AMD EPYC VM with a load average of 15-40 (80 at the end of the last run), 8 threads and AVX-512 kernels. The inputs of `benchmarks/aggregator.py` are partly overlapping windows of larger arrays, which may favour the cache.

## Options

400 updates of 6.25M parameters, one run each, wall seconds.

| Layout | Gram matrices | Weighted sum | Note |
|---|---|---|---|
| Copy every update into one matrix of reusable slots (commit 8116666) | 2.3 | 0.7 | The copy took 5.9 s, 27 of its 30 core-seconds in page faults. |
| Read the caller's arrays, gathering 8,192 columns a row | 6.3 | 6.3 | Every 32 KB copy hands over the GIL. |
| The same, 16,384 columns | 3.4 | 5.0 | |
| The same, 65,040 columns, in a buffer per thread | 2.8 | 1.7 | Not pinned to cores, unlike the rows above. Pinned beside other work: 7.1 and 2.4. |

The slot matrix has the fastest kernels, but it holds a member's old and new update at once (80 GB when the same 400 report again) and must be copied to grow. The last layout is used. It copies history after the round, into the member's previous buffer, so memory is one update per member and only a member's first update touches new pages.

Threads lose on small models (300 live of 600 members, 8 layers; 1 thread against 8): 0.16 against 0.7 s at 11,000 parameters, 0.5 against 0.7 s at 50,000, and 2.4 against 1.5 s at 400,000. They start at 200,000.

## Result

The reference is its layer-wise direction routine alone, without its copy of the history. It ran alternately with ours on 4 layers of 625,000 parameters, three times. Its full-size time is an extrapolation. Our full-size times are single runs, each verified in float64.

| 400 updates | 2.5M parameters | 25M parameters, 40 layers | Speedup at 25M |
|---|---|---|---|
| FedLF reference | 8.5-9.3 s | 85-93 s (extrapolated) | |
| Default, members' first round | 3.5-4.2 s | 35.5 s | 2.4-2.6x |
| Default, next round | 2.2-2.3 s | 16.9 s | 5.0-5.5x |
| `copy_updates=False` | 1.9-2.1 s | 14.8 s | 5.7-6.3x |

The first round misses the target. Touching 40 GB of new pages cost about 135 core-seconds on this VM, more than all the arithmetic, and no layout avoids that while the caller may overwrite its arrays. `copy_updates=False` keeps references instead: the peak memory of the benchmark falls from 46 to 6.4 GB. It is off by default because a caller that reuses a buffer would silently corrupt the history.

Summing 8 rows at a time, so that they stay in the cache, was a tie at 5M parameters (5.3-7.2 s a round against 5.6-6.2 s, alternating), and was dropped.
