# The critical path from the close to the publication

**Both targets were missed:** 2.5x faster when healthy, and 40% of the time with two of five servers killed.

## Method

`benchmarks/round.py local --servers 5 --members 600 --live 400 --rounds 3 --downloads headers --processes 24 --transfers 4
--observer --kill-round 3 --kill-count 2 --kill-delay 0.5`, with a wrapper that logged every stage and worker task. The machine
had 32 cores and one disk, and its host was busy. Three runs of ffcb76a alternated with three that had the first three changes
below. These six runs skipped the float64 verification.

## A healthy round

All six runs. Publication took 3.6-4.3 s, and a whole download 1.0-1.3 s more.

| Stage | Seconds | Workers' core-s |
|---|---|---|
| Reading the round, and waiting for a running Gram pass | 0.1-0.5 | |
| The last Gram pass, with 5 to 169 new rows | 0.8-1.2 | 16-23 |
| Summing, assessing and solving | 0.2-0.4 | 1 |
| Two passes over all layers, and one over the 20 with narrow sketches | 1.4-1.8 | 31-34 |
| Replanning | 0.1-0.2 | 1 |
| Building and storing | 0.3-0.8 | 2-3 |

**A Gram pass with 5 new rows cost 17 core-s, and one with 169 cost 23.** [Saved sketches](saved-sketches.md) remove most of that fixed cost.

## Two servers killed

| | ffcb76a | With the first three changes |
|---|---|---|
| Close to publication (s) | 15.7, 17.8, 10.5 | 9.4, 9.5, 11.2 |
| Close to a whole download (s) | 17.5, 18.7, 11.9 | 10.6, 10.6, 12.4 |
| The next attempt starts at (s) | 2.8, 2.3, 1.3 | 1.3, 1.9, 1.3 |
| Fetching the lost tiles (s) | 7.1, 10.4, 4.1 | 4.4, 4.7, 5.0 |
| Its CPU in the workers; their time in those tasks (core-s) | 37, 42, 29; 123, 172, 62 | 28, 30, 29; 74, 76, 83 |
| Computing the lost layers' matrices again (s) | 2.3, 2.2, 1.1 | 0, 0.3, 0 |

The ranges overlap, and the old code's two slow runs were mostly slow fetches, so the ratio of the medians overstates the gain.

| Change | Gain by itself |
|---|---|
| Each layer's matrix has a copy on the servers that would own it next, up to f, within 128 MB a server. A copy fetches the owner's summed rows in the background. | The last row above. In the run with 0.3 s, the owner of three layers failed before they were copied. With 5,000 rows, no copy fits. |
| A round's last rows are not copied, and a successor extends a matrix that lags. | Copying them had lengthened summing and assessing from 0.08-0.10 to 0.17-0.29 s in healthy rounds. Not timed afterwards. |
| A commit that shows a new Raft term repeats the process's pending read. That read had gone to the failed leader, and delayed all later ones until its timeout. | Two small runs that took over 1 s to elect had a gap of 0.85 s before the first attempt, and one afterwards had 0.5 s, on a busier machine. Only a unit test shows the mechanism. |
| ISA-L decodes in place, and a fetch is planned once for all rows. | About 5% of a fetch without the network: 15.2-20.6 against 15.7-21.1 core-s, with both versions sharing one core. |
| Parity stays in the page cache while a third of the memory is unused. | A recovery reads 3.2 GB less from the disks. The workers had waited for 60% of their fetches. With the previous row, a fetch without the network takes 12.8-15.2 core-s against 18.3-20.7. Not timed on the whole load. Uploads allocate two thirds more pages. |
| Survivors also start to fetch during a Gram pass, and again after a further failure. | They had started up to 0.9 s after the kill. Not timed. |

## What failed, or was not built

Kernel figures are core-seconds for 600 x 25M values, interleaved in one process.

- The guess was that Python's work for each record dominated a fetch, as cProfile showed. Sampling showed a flat profile.
- `O_DIRECT` for parity saved about 5% more of a fetch's CPU, and took longer.
- Applying a run of the vectors to 8 or 32 rows while it is in the L1 cache: sums 3.2 against 3.0, products 2.8 against 3.0. The
  kernels are limited by instructions, not by the cache.
- Rounding each weight times scale to 21 bits makes its product with a code exact, so fused multiply-adds give the same bits on every
  processor. Sums of three vectors took 2.8 instead of 3.1, for four times the rounding error. Not kept.
- Two half blocks in each iteration of the products: 2.9 against 2.9.
- Measuring only the quantized vector in a candidate's pass would save about 5% of the CPU after the close. But a failed candidate
  would cost two more passes instead of one, and some layer fails in many rounds.
- Retained uploads would write 5.3 GB more in every healthy round.
- Every server still builds the whole model, and frozen tensors are still in every snapshot. With 2,000 layers, building took
  0.9 core-s a server, and solving takes 1.5 ms a layer, with a flat profile. Building now reads adjacent tensors together, since
  verifying a whole block for each had been 38% of its samples. That saved a quarter of the building tasks' CPU.

The two exact passes take 29 core-s: a third for reading and verifying the rows, and most of the rest in the kernels. That is
1 s on these 32 cores and 5 s on three servers of two cores, so the targets need an algorithm with one pass.
