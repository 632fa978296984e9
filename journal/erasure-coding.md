# Erasure coding, or plain replication

**The erasure code stays.** Replication publishes about twice as soon after a failure at the close.
It pays for that in every round, with 2.4 times the ingest time and 2.8 times the disk space.

## Problem

An acknowledged update must survive the loss of any f of N servers. With 9 servers, replication
stores 5 copies and the code stores 1.8. But when a server dies, a replica's holder reads the lost
chunks from its own disk, while the code has to fetch 5 fragments of each stripe and decode them.
The worst round's time from close to download matters most, so the cheaper storage might lose.

## Options

| | Erasure code (`fd251b6`) | Replication (`998822b`, not in the tree) |
|---|---|---|
| Layout | Any 5 of 9 shards recover the object | Shard i holds the raw chunks c with c mod N = i, on server i and the next f |
| Degraded write | Extra parity | Each shard on f + 1 of the servers that are up |
| Lost server's chunks | Decoded once, and kept on disk | Spread over their holders, which pass on chunks of their own until all compute equally |
| Page cache | Only the server's own chunks | The same |
| Source | | 53 fewer lines, and no coding library |

The trial also adapts repair, which was not timed or tested separately. Its tests enumerate every
majority of writers and every lost minority for 1 to 5 and 9 servers.

## Measurements

9 servers and 4 load machines, all 8-core virtual machines. 100 members upload 100 MB each at once,
in 40 uneven layers, and the last acknowledgement closes the round. The sides alternated over six
deployments, with the same seed for each pair. Round 1 was healthy. The coordinator was killed at the
close of round 2 and restarted after the publication. It and the next three servers were killed at
the close of round 3. All 18 models match a float64 replay (`round.py verify`).

| Close to downloadable (s), each run | Erasure code | Replication |
|---|---|---|
| Healthy | 1.6, 1.6, **1.7** | **2.1**, 1.5, 2.1 |
| Coordinator killed | 6.9, **7.3**, 6.9 | 3.2, 3.8, **5.8** |
| Four servers killed | **14.1**, 12.4, 13.5 | 5.8, 6.6, **8.3** |
| Gram stage alone, coordinator killed | 3.8, 4.2, 3.9 | 0.4, 0.5, 0.6 |
| Gram stage alone, four killed | 2.4 (second attempt), 7.8, 9.2 | 2.4, 3.2, 3.2 |

The first complete download followed 1.6 to 2.9 s later on both sides.

| Range over nine rounds | Erasure code | Replication |
|---|---|---|
| First byte to last acknowledgement (s) | 12.5 to 15.7 | 31.6 to 39.2 |
| Last byte to acknowledgement, median (s) | 0.31 to 0.38 | 0.77 to 0.98 |
| The same, slowest of 100 (s) | 0.8 to 1.2 | 1.8 to 8.5 |
| Servers left out of a write, in total | 0 | 19 |
| Disk for one round's 10 GB, with models (GB) | 18.6 | 51.7 |
| Peak disk of one server (GB) | 4.3 | 11.6 |
| Decoded chunks, all survivors (GB) | 1.2 after one loss, 4.6 after four | 0 |
| CPU of all servers, whole round (core-s) | 419 to 583 | 843 to 1,006 |
| Peak memory of the largest server (GB) | 1.2 to 1.9 | 1.5 to 1.9 |
| Whole round, healthy (s) | 23 to 26 | 43 to 47 |
| Whole round, four killed (s) | 37 to 42 | 50 to 64 |

Ingest follows the network: the code sends 1.6 times an update between servers, and replication 4.4
times. On both sides each server received about 0.2 GB/s.

## Why the code stays

Replication saves 1 to 8 s in a round in which servers die, and costs 20 s of ingest in every round.
Even the whole round with four servers killed is shorter with the code. By extrapolation, the
reference load's 100 GB of updates and history would take 56 GB on each of 9 servers instead of 20.
More servers do not help, since each always stores more than half of everything. The time to decode
grows with the load too, and it remains the code's weak point.

## What failed, and surprises

- **Replication is no faster when healthy.** Both sides compute from raw local chunks. It also stores
  five shards of the model and the direction on each server, so its assemble stage took 1.0 to 1.6 s
  against 0.9 to 1.0 s.
- **Saving the encoding saves no CPU.** Moving and storing 2.8 times the bytes doubled it.
- **A failure is not free with replicas.** The election remains, the Gram rows of the open round are
  lost with the session, and the other copies are not in the page cache.
- **With only k servers left, the code has no spare fragment.** In the 14.1 s run, one survivor
  declared another down for 0.3 s after a late heartbeat. That failed the Gram stage after 5 s. The
  second attempt reused the chunks that were already decoded.
- The four kills were not simultaneous in three runs (the code's first two, replication's third):
  some came 1.1 to 1.7 s after the close, because each machine learns of it by polling the status.

## Not measured

Absent members, writes while servers are down (with four down, both sides store 5x), and fewer
servers: with 3, the overheads are 1.5x and 2x, and the choice is closer. Replication sent one request
per shard and batch, and was not tuned further.
