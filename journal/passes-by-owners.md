# Each layer's owner requests its passes

**On nine machines, solves and passes take 5.5 s instead of 10.9 with 4,000 rows, and 7.7 s instead of 10.0 with 5,000** (one round each).
That includes [the incremental passes](incremental-passes.md). The goal of twice the limit of 1.8 s is missed. The slowest server's CPU now sets the time.

## Problem

Every solve and pass was a barrier of all layers and servers. At the target load, four solves took 3.5 s (70% waiting) and four passes 6.5 s (31% waiting).
Each stage moved 15-34 MB of JSON each way through the coordinator's control process, with 0.1-0.2 s between stages, and a pass and its replan took two round trips.
Wrong guess of [an earlier entry](thousands-of-rows.md): that JSON does not matter. It was measured without a network.

## Options

| Option | Assessment |
|---|---|
| Thinner messages through the coordinator | Not built: it keeps two round trips and the barriers. |
| One sequence of passes for each layer | Not built: the median layer has 1.3 tiles on a server, and tiles that two layers share are read twice. |
| One for each owner (e1292dce) | Kept. The coordinator sends one request, and gets the reports and the payloads' digests. |

An owner uses the coordinator's `run_stage`, with the job's epoch, so hedging, stalled connections and superseded jobs work as before. Its failed links go back to the coordinator.
The owners and the tasks' boundaries do not depend on timing, so neither does the order of additions.

Three cases need care, since a pass is hedged and now shares the workers with solves and other passes:

- A server without a tile of the layers also waits in its queue, so that the servers' times stay comparable.
- The hedge time is at least twice the stage's duration so far, since a pass can queue behind others.
- A server whose workers all run solves for 5 s answers that it is busy, and the owner repeats its request to that server.
  The first version asked every server whether it was ready. That added a round trip unless the solve took longer, so it was removed.

The solve request omits the members' records and is compressed. At 5,000 rows, the coordinator sends 3.9 MB to nine servers; it sent 27 MB at 4,000 rows.

## Measurements

Five servers on four cores, with 60 ms on every connection: `benchmarks/round.py local --servers 5 --members 260 --rounds 1 --parameters 7e5 --layers 10 --layer-sizes even`.
Seconds of solves, passes and replans, in three alternating runs, each verified in float64. The last column includes the incremental passes, which save few rows at this size.

| e91ea723 | The parent of e1292dce | d48beadc |
|---|---|---|
| 0.80, 1.14, 0.80 | 0.92, 0.75, 0.79 | 0.57, 0.66, 0.59 |

**Cost:** a pass takes N² requests instead of N. Without a delay, with 80 live members and five servers on four cores, the first version was slower in its one pair of runs:
0.29 and 0.48 s against 0.24 and 0.19. The final version is slower there too. With 20 live members and 1M values, in three alternating runs of four rounds, first rounds took 0.15-0.20 s
against 0.08-0.12, and later ones 0.05-0.12 s against 0.03-0.08.

## What stands in the way

Nine machines at 7bb3b445, one deployment. Times are seconds from the solve request:

| Rows | First solves end | First passes: median server; last | Whole stage | Last server in |
|---|---|---|---|---|
| 4,000 | 0.3-0.7 | 1.5-2.2; 1.9-2.8 | 5.5 | The same one in 30 of 35 passes |
| 5,000 | 0.4-1.3 | 1.6-2.5; 2.3-4.4 | 7.7 | The same one in all 32 passes |

That server lost 10-30% of its CPU to other tenants, and the cores of all nine were idle for 34-42% of the stage. Only it holds its tiles: another server would have to fetch five
fragments for each. After its backlog, each further pass costs 0.2-0.3 s for a replan and 0.15 s for the requests. Three owners needed a fifth pass, whose cause was not examined.

A solve of 5,000 rows takes 0.15-0.3 core-s: 40% for 30 products with the matrix, and 45% for the linear systems. Reading a suspect's product from the direction's
products, instead of gathering its row, removed 14% of a profile.

## A named model's kernels

If the default model is too small for the compiled kernels, every worker of a larger named model compiled them, in its first round. Now one worker does so when the server loads
the model. A round that starts at once on four idle cores gains nothing: 9.1 and 10.5 s, against 8.2 and 9.2. The gain is the other workers' CPU, and any time before the first round.
