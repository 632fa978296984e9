# Speed of compact rounds

The method and the current figures are in [performance](../docs/performance.md). This entry has the
comparison with 44ed8d9, the targets, and what was tried.

## Against 44ed8d9

Three runs of each, alternating on the same nine servers, with all uploads at once. A figure for
44ed8d9 is a run's second round; the others are the third and fourth rounds.

| | 44ed8d9 | Compact rounds |
|---|---|---|
| Whole round, s | 85.9, 85.1, 80.9 | 17.5, 18.4; 21.0, 18.9; 20.4, 19.8 |
| Close to publication, s | 3.7, 3.9, 3.8 | **4.2-5.2, which is worse** |
| Acknowledgement p99, s | 2.0-2.3 | 1.2-1.35 |
| CPU, core-s | 2,033-2,203 | 510-628 |

That is 4.4x in the median and 3.9x at worst. 17cf7ac took 15.4-17.2 s and 05af369 16.2-18.1 s, each on
another set of machines and without a paired run. Publication is later because the Gram products used to hide in 50 s of uploads;
now the uploads take 9 s and use the same cores.

## Targets

A figure after a semicolon is that of 05af369, with one round for each kind of failure.

| | Target | Worst measured | Cause of a miss |
|---|---|---|---|
| Bytes up + down, MB | 14 + 14 | 13.3 + 13.9 | |
| Whole round, s | 15 | **21.0; 18.1** | TLS, the network stack and Gram products share 8 cores |
| Close to publication, s | 1.5 | **5.2; 4.3** | Solving, summing and building alone take 1.5 s; the rest is Gram backlog |
| Close until all hold the version, s | 7 | **About 11; 8.0** | The same |
| Coordinator killed, s | 7 | **9.6; 7.8** | The lost server's tiles are decoded from 3.5 GB of other shards, on top of the backlog: 5.2 s |
| Four servers killed, s | 12 | **18.5; 14.7** | Five servers decode the lost 4/9, and multiply all rows again: 11.2 s |
| Acknowledgement p99 in a burst, s | 0.7 | **1.35; 1.08** | CPU queueing; 0.3 with spread uploads |
| The same, one server paused, s | 3 | 2.9 | |
| CPU, core-s | 400 | **628; 526** | Mostly transfers; each Gram pass also decodes every row again |
| 3 servers of 2 cores, s | 15 | **26 healthy, 50 degraded** | See below |
| 2,000 members, s | 8 | 7.4 (two rounds with history) | |
| 15 against 5 servers | 2.5x | **2.0-2.2x** | Every server builds the whole model |
| 5,000 members | 20 s, 5 s, 4 GB | 13.5 s, 0.6 s, 3.95 GB | |
| 1 GB model, s | 8 | **8.6** | Every server writes and hashes 1 GB, 5 s |

## Three servers of two cores

fd7b803, ten rounds of 150 s with half of the uploads in the last minute. That is the peak rate of the
benchmark's ten-minute round, but six times its earlier rate. A server was killed once round 2 had
committed, and started after round 8. All of its shards were repaired by the end.

| Round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Close to publication, s | 12.8 | 25.7 | 50.0 | 48.0 | 43.0 | 42.9 | 42.9 | 33.5 | 23.1 | 22.5 |

During uploads the HTTP worker, etcd, the control process and the VM's own network processes take 1.2
of the 2 cores. Even with no backlog, the last Gram pass and the weighted sum each decode 15 billion
values, for about 60 core-seconds together: 10 s on six cores and 15 s on four. Uploads spread evenly
over ten minutes were not run.

A first attempt was stopped in round 3, because one host had 11% steal time; its round 2 took 69 s. An
earlier commit, with rounds of 100 s and the kill just before a close, took 55-84 s degraded and 155 s
in the round of the failure.

## Verification

The float64 replay matched every version that it checked, within half a quantization level. The
lowest cosine with a decoded update was 2.3e-4. With an unrounded update it was -6.1e-4 on the
reference load, -1.4e-3 with the 1 GB model, -3.0e-3 with 2,000 members and -1.2e-2 with 5,000.
Not checked: the run with whole downloads. With policy version 3, only 2 of the reference load's first
10 rounds have a cosine under 1e-3, so its runs say little about retries of the weighted sum.

## What helped

| Change | Before | After |
|---|---|---|
| Decode in blocks that fit the CPU cache ([tiles](tiles.md)) | 35 core-s a pass | 11 |
| That, and CUBIC congestion control between servers | Round of 20 s | 16.5 s |
| One ingest slot a process, balanced batches, a smaller buffer | Acknowledgement p50 1.0 s | 0.4 s |
| Send extra shards as soon as a peer misses a heartbeat | Paused p99 5.1 s | 2.7 s |
| A new coordinator resumes the servers' Gram parts | 12.1 s | 8.2-9.6 s |
| Read a mapped page before writing it | 5.3 s for a 1 GB file | 0.8 s |
| The same | 7.9-9.4 s for 2,000 members | 7.0-7.4 s |

Replication (fabc0d1, see [tiles](tiles.md)) and
[integer products](integer-gram-products.md) (f075a3a) were built and rejected.

## Later changes, each by itself

Profiles of every stage are flat: apart from BLAS, no function of ours or of NumPy has over 10% of the samples.

| Change | Before | After | Kept |
|---|---|---|---|
| Build the model in an evicted model's file. Writing 100 MB of new pages, against overwriting | 0.04-0.8 s | 0.02 s | Yes |
| The same: building 1 GB, three alternating runs | 1.5, 1.5, 3.5 s | 1.3, 1.3, 1.4 s | |
| Downloads take turns in the event loop. Slowest status request beside 200 downloads on 2 cores, on a new connection | 3.7-8.6 s | 1.4-1.7 s, at 10-25% less throughput on loopback | Yes |
| Prefetch exactly a task's range of each shard. Page cache after a cold pass | 1.4 GB | 0.9 GB, in the same time | Yes |
| Defer the stored rows that awaited updates will replace. Gram entries a round, computed | 240,000 | 160,000; CPU on the cluster was a tie | Yes |
| Decode with two fewer passes, in larger batches. One tile of 600 rows | 20-23 ms | 17 ms | Yes |
| Decode into planes, so that the scales broadcast over long rows. With 32 Gram rows | 36 ms | 31 ms, close to the previous row's gain | No |
| Weighted sum of the codes with BLAS, scales applied to the coefficients | 25 ms | 15 ms | No: BLAS kernels differ between processors, which would separate tied tensors |
| Fewer Python calls per record, and the direction decoded once per piece | 3.3-4.0 core-s | 3.1-3.5 | No |

Wrong guesses:

- Deleting the old file just before writing the new one should have reused its pages. It gained nothing.
- Renaming the evicted file onto an existing one made the stage slower (0.52 to 0.61 s), probably because
  ext4 then flushes it.
- With turns of 4 MB, members on 2-core servers waited over 4 s and reconnected. With 1 MB none logged a retry.
- A lock for readers seemed enough to recycle a file. A review found that the shards are encoded from the
  same file, so a deposed coordinator's job could overwrite it meanwhile. Such an attempt now fails.
