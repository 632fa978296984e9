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

## Four failures still took 28 s

The Gram stage took 22 s of that. **A failed attempt's tasks stayed in the workers' queues,** so the
survivors fetched the tiles for one, two, three and four failures in sequence. By the layout, that is up
to 18.5 GB instead of 5.7, which at the links' 0.3 GB/s explains the stage.

| Change | Gain by itself |
|---|---|
| A new session cancels the queued tasks, and a task fetches only 12 MB. | Up to 13 GB, computed |
| From the second failure on, all tiles of a decoded stripe are saved. | No stripe is fetched again at a third or fourth failure, as a test counts |
| Survivors start to fetch when they see a failure, if a pass ran in the last 30 s. | They had been idle for 1.5-1.9 s during the election; not timed |
| A read is planned once for a range of stripes, the source reads and the receiver writes whole runs, and parity leaves the page cache after use. | The stage's CPU time with 600 x 10M values: 35 to 30 core-s after one failure, 45 to 35 after four |

All but the last fix below, on one machine of 32 cores, with nine servers of three workers that share one
disk. One round each, from the close to downloadable:

| | 5ebb069 | 56c4934 |
|---|---|---|
| Healthy | 4.8 s | 4.3 s |
| Coordinator killed (Gram stage) | 13.6 s (10.0) | 10.6 s (7.0) |
| Four killed within 3 s (Gram stage) | 32.6 s (24.4) | 25.6 s (15.9) |

What did not work, and what was not built:

- The first range reads used the same five sources for all stripes, which reads four times as much parity
  from the disks. The guess was that the shared disk (0.5 GB/s) explained the remaining 7.0 s, but preferring
  chunks again left 6.8 s. The next suspect, untested, is that each of those servers has one HTTP worker.
- Planning each record was expected to be most of the CPU time. The profile is flat instead: requests, file
  opens and TLS handshakes of 3 ms make a fetch cost 10-15 core-s per GB on nine servers, against about 4 on
  three, where ranges are long.
- `O_DIRECT` would halve the 2.5 core-s per GB of reading parity, but needs a fallback for some file systems.
- Saving whole stripes from the first failure on would write four times the bytes in the most common case. So
  a second failure still fetches those stripes again that lose a second tile.
- Omitting the lost tiles from the sketches would save no transfer, since the exact passes need them too.
