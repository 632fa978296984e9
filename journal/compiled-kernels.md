# Numba kernels on the stored bytes

**Decode four rows of 1,024 values into the L1 cache, and apply every vector of the pass to them.**

## Problem

NumPy took 9-11 core-seconds to decode and sum 600 x 25M values, and
[a sketched Hessian](sketched-hessian.md) needs several passes with two or three vectors each.

## Options

Core-seconds for 600 x 25M 4-bit values, extrapolated from 12 tiles, on one core of an AMD EPYC VM with
AVX-512. Reading the bytes takes 0.3-0.5.

| | Weighted sums: 1, 2, 3 vectors | Products |
|---|---|---|
| Decoding fused into each loop | 1.35, 1.54, 2.25 | 1.81, 2.25, 3.37 |
| Decoding into the L1 cache | 1.48, 1.48, 2.07 | 1.47, 1.65, 1.91 |

The second also needs only one function per encoding. Then, each by itself, with two vectors:

| Change | Sums | Products | Kept |
|---|---|---|---|
| None, on another machine | 2.0-2.6 | 1.9-2.4 | |
| No reference counting (a private option) | 2.0-2.2 | 1.9-2.1 | No |
| Read one byte of each cache line first | 1.5-1.6 | 1.4-1.5 | Yes |

Rows that are already in the cache take 1.3-1.4, so little is left in the kernels.

## Reading the rows

A whole pass takes 7-9 core-seconds with two processes, and 11-14 with eight on eight virtual cores, which
share memory bandwidth. Reading and verifying is about 5 of those. With eight processes:

| | User + system |
|---|---|
| Opening the shards, for tasks of five tiles | 0.2 + 0.5 |
| That and `preadv` | 0.7 + 2.8 |
| That and the checksums | 1.3 + 2.3 |
| `mmap` with `MAP_POPULATE`, and the checksums | 2.3 + 2.7 |

Wrong guess: that mapping would save the copy's time. Mapping and unmapping the pages costs as much.
Not built: keeping verified rows in memory between passes, which takes 0.9 to 2.7 GB a server.

After the close the reference load is read 3.1 times: once for the last sketches, twice for all layers,
and once for the smaller ones. That is 22-43 core-seconds, or 0.3-0.6 s on 72 cores and 4-7 s on 6.

Microseconds for one record of a pass with three vectors, in six processes, three runs each:

| | Reading and verifying | The whole pass |
|---|---|---|
| As built | | 14.9-15.5 |
| Fewer Python calls for each record | 5.8-6.8 | 14.7-15.2 |
| That, and summing 16 rows while they are in the L2 cache | | 15.0-16.0 |
| That, and reading them again for the products | 4.4-5.5 | 18.0-20.7 |
| Mappings that outlive the pass, with checksums | 2.4-3.4 | |

None was kept. Lasting mappings would save about a fifth, but turn a read error into SIGBUS. Decoding the high
and low nibbles into separate planes saved 0.5, and batches of eight rows nothing.

## Loading

Numba takes 0.9 s and 52 MB in each worker with a warm cache, and 3.6 s without. So the fork server loads
it once for all workers, only for models of at least 524,288 quantized values, and before the server reports
ready. That cut a compute worker from 101-107 to 58-65 MB in a round of 400 rows.
Float32 rows need no decoding and keep NumPy's kernels, so `FairAggregator` never loads Numba, and it is a
dependency on Linux only.

Numba does not sync its cache. Empty files, as after a power loss, are detected and compiled again.
