# Less work between the close and the publication

**The target of 2.5x for the reference load was missed: its version is available 1.3 times as fast.**
Thousands of rows or layers gained much more.

## Method

`benchmarks/stages.py` runs all stages in one process on real shards, and verifies the step. Figures are
core-seconds on an AMD EPYC VM with AVX2, whose other tenants kept its run queue at 2 to 5 times its cores.
They are single runs unless a range is given.

| Load | Options |
|---|---|
| A quarter of the reference load, with 64 late updates | None |
| 6% of the target load, with 128 late updates | `--members 5000 --live 2000 --late 128 --parameters 1.5e6 --sizes 80,400,1020` |
| Many layers | `--members 6 --live 3 --parameters 25e6 --layers 2000 --sizes even` |
| Small layers | `--members 1401 --live 1200 --late 500 --parameters 2500 --layers 10 --sizes even` |

| After the close | Before | After |
|---|---|---|
| A quarter of the reference load | 12.1-14.2 | 9.8 |
| 6% of the target load | 78 | 26 |
| The same, before the close (the old plan also computed the history again) | 635 | 35 |
| Many layers | 13.6 | 6.6 |
| Small layers | 10.7 | 5.7 |

## The whole reference load

`benchmarks/round.py local --servers 5 --members 600 --live 400 --rounds 2 --downloads headers --processes 24 --transfers 2`,
with the members, on an otherwise idle machine of 32 cores. Figures are of round 2, in three alternating runs. Every version was verified.

| | 8011054 | b546190 |
|---|---|---|
| Close to the first response with the version | 4.33, 4.62, 4.62 s | 3.39, 3.82, 3.45 s |
| Gram rows and their sums | 1.60-1.72 s | 0.74-0.87 s |
| Passes | 1.56-1.65 s | 1.33-1.45 s |
| Solving and replanning, which are **slower** with more sketched layers | 0.22 s | 0.25-0.27 s |
| Building and storing | 0.35-0.68 s | 0.30-0.75 s |
| CPU of all servers | 279-313 core-s | 284-303 core-s |

## Each change by itself

| Change | Measured on | Before | After |
|---|---|---|---|
| Kernels decode in registers | Sums of 600 x 25M cached values; 1, 2, 3 vectors | 3.1, 3.9, 4.4 | 1.6, 2.2, 2.8 |
| | Products | 3.3, 3.8, 4.2 | 1.5, 2.0, 2.6 |
| Only new rows get norms | Sketches of kept rows | 4.6-5.1 | 2.7-4.1 |
| A kernel for packed matrices | One product at 5,000 rows | 13-16 ms | 3-4 ms |
| | Solving and replanning, target load | 6.7, under a profiler | 3.1 |
| Sketches have 32,768 columns however many rows there are, and start at 65,536 values | Gram rows of 3,000 new updates, target load | 144 | 23 |
| | Its passes, of which there is one more | 10.3 | 9.6, with the new kernels |
| Solves in batches, with one list of layers | Solving, many layers | 9.6 | 2.9 |
| Merged layers continue one sum, and pivoting stops beyond a low rank | Solving, small layers | 9.2 | 4.4 |
| Payloads go to the step file in groups of 8 MB | Requests of nine servers, computed | 864 | 144 |
| The last Gram pass is timed to end at the close | Rows left at the close, simulated: a 30 s burst; a deadline | 100; 15-37 | 11-27; 2-14 |

The last change adds up to two passes to a round, each of which reads all rows. In the simulation it shortened the
Gram stage after the close by 15-45% in bursts, and by 0-35% otherwise. Three changes were not timed: threads for the
sums of large Gram rows, slicing each record's buffer once, and passes that hold 96 MB of tiles instead of 40, so
that 5,000 rows are read once. With 5,000 live updates, the narrow sketches also converged in four passes.
Compiling the kernels takes 9.6 s instead of 4.1, once for each installation.

## Roofline

A pass with three vectors over 600 x 25M values takes about 11 core-s:

| Part | Core-s | Limit |
|---|---|---|
| Reading 8 GB from the page cache, 17 KB at a time | 2.9 | 1.7 without other work in the cache |
| Checksums, and Python calls for each record | About 1.5 | 0.3 |
| Sums and products | 4.4-5.4 | 34 vector operations for 16 values: 2.7 at 4 a cycle and 3 GHz, on a whole core |

The rows are read 3.2 times after the close, so this design cannot reach 2.5x by tuning.

## What failed, or was not built

- Unpacking a run to one byte per code, before the arithmetic: 2.2, 3.0 and 3.6 for the sums. Loops over one block's
  bytes are unrolled and not vectorized, which took 5-8.
- Loops over a batch's rows and vectors took 13-22. LLVM vectorized them only once they were written out. Numba 0.61
  vectorizes the result too, and is about a quarter slower.
- Multiplying each weight by the block's scale saves two operations, but a legal block of zeros can have a scale
  that overflows. Fused multiply-adds gain 15% on sums, and make their bits depend on the processor.
- A block size that depends on a server's workers would change the order of additions, and separate tied tensors.
- `mmap` with checksums took 2.5 a pass, against 2.1 for `preadv`.
- Sketching layers from 32,768 values on needs a block of that many columns for each row, up to 270 MB a worker.
- Not built, with gains estimated from the profile: verified rows that stay in shared memory (30% after the close, for
  8 GB in all); stored sketches (20%, for 3 GB); measuring only the quantized vector in a candidate's pass (5%); a second
  copy of each matrix (10% of a recovery, which is mostly fetching).
- Layers with fewer values than there are live updates still merge one at a time, in one task.
