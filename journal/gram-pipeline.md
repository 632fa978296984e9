# Gram passes that keep up with the uploads

**At the target load, the Gram work after the close fell from 13-16 s to 1.7-2.5 s.** The goal was none.

## Problem

Nine servers in three sites left 500-600 rows for the close. A trace of e91ea723 showed four causes:

- A pass took 4-6 s and its reduction 2.5-3.4 s more, in which the cores were idle for half the time or more.
- The next pass began up to 6 s later. It read all admissions again, and its trigger was a count that lagged by up to 5%.
- The schedule started no pass that would outlast the close, so the largest backlog was the last one.
- It dropped the stored rows that it expected to be replaced. Where other members came instead, those rows were computed again.

A lost site also cost 23-37 s of recomputation, because no copy fitted above 2,000 rows.

## Design

| Change | How |
|---|---|
| The reduction overlaps the pass | Layers are computed in up to five batches, each with layers of every owner. Owners request all batches at the start, each on its own connection, and sum them as they arrive. |
| Batches of updates shrink towards the close | A pass is due after 192 updates, or after two thirds of the missing updates or of the remaining time. Its trigger is a watch, and it reads only new admissions. |
| The last pass overlaps the close | It starts before the close is committed, unless more updates are likely. The round's own job then runs no Gram stage if no row is new. |
| Tasks are divided by cost | A sketched task sketches its new rows once, not once for each block of kept rows. |
| Layers of 32,768-65,535 values are sketched above 1,024 rows | One exact tile costs, by estimate, half as much as all of a server's sketches. |
| Requests omit the kept rows | They took 0.3 MB for each server. |
| Copies get 480 MB a server | That is three at 4,000 rows and two at 5,000. They follow 2 s after a pass, and stop at the close. After a failure, layers whose copies lag alike share one pass. |
| Sketches are deleted 3 s after the solve | They outlast a failed attempt, and freeing them delays no stage. |

## Measurements

Nine servers of 8 cores in three sites, one deployment for each version. The new one is 7bb3b445, which has other changes too.

| Target load | e91ea723 | After |
|---|---|---|
| Close to the end of the last reduction, 4,000 rows | 15.5 s | 1.7 s |
| The same, 5,000 rows | 12.8 s of stages, and a running pass | 2.5 s |
| A reduce stage near the close | 1.6-3.4 s | 0.1-0.5 s |
| Memory of the largest server, 5,000 rows, which is **higher** | 5.56 GB | 5.91 GB |

The rest ran on five cores of a busy machine, alternately, with three servers and 60 ms added to each stage request.
`benchmarks/round.py local --servers 3 --rounds 2 --downloads headers` verified every version in float64. Figures are of round 2.

| Seconds in `precompute`, `resume`, `gram` and `reduce` | e91ea723 | After |
|---|---|---|
| `--members 1400 --live 700 --parameters 8e5 --layers 12` | 1.70, 1.18, 1.72 | 0.48, 0.63, 0.34 |
| Its round 1, with 700 rows | 0.56, 0.65, 0.46 | 0.30, 0.18, 0.23 |
| Its servers' CPU (core-s), which is **higher** | 51, 54, 46 | 51, 65, 57 |
| `--members 2100 --live 1050 --parameters 6e5 --layers 24 --layer-sizes even --kill-round 2 --kill-delay 0.3` | 23.8, 22.9, 26.0 | 15.3, 12.2, 14.9 |
| Rounds of 20 s that close on the timer, with 14 updates a second and 800 rows; not compared with float64 | 0.46, 0.46, 0.53 | 0.38, 0.34, 0.45 |

The fourth row's layers are all exact, and five cores do not keep up with their uploads. Both versions have that backlog to compute.

One server's tasks alone, with the 100 MB model and 5,000 rows. Core-seconds, in three runs whose versions ran at the same time:

| Pass | e91ea723 | Tasks by cost | Also the smaller layers sketched |
|---|---|---|---|
| 200 new rows | 9.5, 10.0, 10.5 | 9.3, 8.8, 8.1 | 6.4, 6.1, 5.9 |
| 30 new rows | 2.8, 3.2, 3.1 | 2.8, 3.3, 3.1 | 2.9, 2.3, 2.4 |
| A round's first, with no saved sketch, which is **slower** | 6.9, 8.0, 7.7 | 8.4, 10.4, 10.2 | 9.2, 11.0, 10.1 |

The first pass opens each shard once for each of 26 tasks, instead of four times. Summing 200 new rows of four layers beside a busy thread took
0.14-0.15 s in batches of a million entries, against 0.16-0.20 s in batches that fit the cache. The overlap, the schedule and the early last pass were not timed separately.

## What stands in the way

A pass with 20 new rows takes 0.5 s on the median server and 0.9 s on the slowest. It reads, verifies and decodes 1.6 GB of sketches a server, and BLAS
reaches only 40-75 GFLOPS with 10-30 columns. In both traced rounds a pass for about ten updates was running at the close, and once a server whose host took its time stretched it to 2 s.
No pass now starts while at most 24 updates are missing. That rule came after all measurements. Passes still never overlap each other.

Nor does a pass start with less than its fixed cost left until the close; the limit was half of that. In 120 simulated rounds that close on the timer, the mean work
left at the close fell from 37 to 32 rows, counting a running pass as the rows that would take as long. The previous schedule left 30, with 10.3 passes instead of 8.6.

## What failed, or was not built

- Wrong guess: that sketching the new rows five times was a third of a pass. Removing it gained about 12%, and nothing with few rows.
- Sending the reduce request together with the Gram request would save half a round trip. But every owner would then wait for the slowest server, and the hedge would blame the owners.
- Sending sketches to the owners, in place of partial sums, would halve the bytes at 5,000 rows and multiply them by eight at 600 (computed).
- Partial sums in 16 bits would make the matrices of duplicate rows indefinite (estimated). The nine servers have no 8-bit or bfloat16 products.
- Copies on disk need checksums and compaction, and those servers had 2.6-4 GB of free disk. With two copies and three of nine servers lost, one lost layer in 28 has none (computed).
- A returning server computes its layers again, and `resume` still sends every server's whole summary. Both usually happen in a round's first pass, long before its close.
- A replaced row's sketch keeps its slot until the solve, so a round in which all live members replace stored rows needs up to L more sketches.
