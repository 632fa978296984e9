# A failure during a round costs only its own part

## Problem

With four of nine servers killed within 3 s of the close, the Gram stage took 16-19 s, of which the
network explains 4.4. Sketches alone left 13 s.

| Cause | Change |
|---|---|
| Any failure but the coordinator's discarded every layer's matrix. | A session names each layer's server. The others keep theirs, and only the lost layers are computed again. |
| Each failure divided all lost stripes anew, so saved tiles were on the wrong server. | Each server has a range, and a failed server's range is divided in turn. Nothing else moves. |
| A task that lacked one tile of a row fetched all of its later tiles, saved or not. | A first task fetches exactly the absent tiles. |
| A task fetched two stripes of every row, so sources read parity from disk 17 KB at a time: 41,000 reads a server. | That task takes all stripes of a few rows, and a source reads each row's range with one request. |

The machines' disks gave 8,600-10,300 random reads of 17 KB a second (150-180 MB/s), and 1.7-2.0 GB/s
with reads of 280 KB. The changes were not timed separately; [performance](../docs/performance.md) has
their sum.

The stable assignment is less even. After the worst four failures of nine, the busiest server has up to
1.2 times the mean number of tiles, and 1.75 times that of layers.

The coordinator now keeps layers too. Its successor computes those again, which is cheap with sketches,
and three small servers solve on six cores instead of four.

Still repeated: a stripe that loses a second tile is fetched again, because only its first was saved.
