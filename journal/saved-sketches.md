# Saving the sketches of an open round

## Problem

Each Gram pass read and sketched all earlier rows again. On the reference load that was 17 core-s
[for a pass with 5 new rows](close-timeline.md), three or four times a round, and the last time after the close. With 5,000 rows,
reading and sketching were 37% of the workers' samples.

## Design

A pass appends its new rows' sketches to files in `scratch/sketches/`, one for each tile and layer. Later passes decode them, and read
only the rows whose record is missing or fails its checksum. The last pass of a round saves nothing, so a round with one pass writes
no file. Solving deletes the files ([now after a delay](gram-pipeline.md)). They take 5.7 MB a row on the reference load, over all servers.

| Option | Decision |
|---|---|
| 16-bit codes with one exponent a record | Kept. The sums of the entries' magnitudes differed by 2e-8, so `FairAggregator` and replays need no change. |
| 8-bit codes, with integer products | Half the bytes, but 1% of noise would hide rows that cancel exactly, and every replay would have to round alike. Not built. |
| Float32 | As large as the rows. |
| Keeping the history's sketches for the next round | Would save a third of the first pass, but needs a collector for rows that are replaced or erased. Not built. |

## Measurements

`compute_gram_rows` on a quarter of the reference model, times four. Both versions ran at the same time on a busy machine, once.

| Kept + new rows | Before (core-s) | After |
|---|---|---|
| 200 + 220, none saved yet | 13.1 | 16.0 |
| 420 + 120 | 13.6 | 10.1 |
| 540 + 60, the last pass | 11.1 | 6.6 |
| 595 + 5, the last pass; twice | 9.9, 9.5 | 3.7, 4.2 |
| Deleting the files | | 0.6 |

`benchmarks/stages.py --late 48`, in three pairs of runs whose two versions shared one core. Each step was verified.

| Core-seconds, second round | Before | After |
|---|---|---|
| The pass before the close | 6.3, 6.1, 5.5 | 6.2, 6.2, 5.6 |
| The pass after it | 2.8, 2.7, 3.2 | 1.6, 1.6, 1.8 |
| All work after the close | 9.0, 9.7, 11.1 | 7.9, 8.6, 9.6 |

What remains is copying the records, BLAS's packing of the decoded block, and the layers with exact matrices.
A long round also writes the files to the disk once, which adds up to 40% to the bytes of its shards on five servers.
