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

That is 4.4x in the median and 3.9x at worst. 17cf7ac took 15.4-17.2 s on another set of machines,
without a paired run. Publication is later because the Gram products used to hide in 50 s of uploads;
now the uploads take 9 s and use the same cores.

## Targets

| | Target | Worst measured | Cause of a miss |
|---|---|---|---|
| Bytes up + down, MB | 14 + 14 | 13.3 + 13.7 | |
| Whole round, s | 15 | **21.0** | TLS, the network stack and Gram products share 8 cores |
| Close to publication, s | 1.5 | **5.2** | Solving, summing and building alone take 1.5 s; the rest is Gram backlog |
| Close until all hold the version, s | 7 | **About 11**; 7-8 on 17cf7ac | The same |
| Coordinator killed, s | 7 | **9.6** | The lease expires (1 s, [since removed](stall-timeouts.md)), then the lost server's Gram part is recomputed |
| Four servers killed, s | 12 | **18.5** | Five servers decode and multiply the lost 4/9; 16.1 with disk space |
| Acknowledgement p99 in a burst, s | 0.7 | **1.35** | CPU queueing; 0.3 with spread uploads |
| The same, one server paused, s | 3 | 2.9 | |
| CPU, core-s | 400 | **628**; 499 on 17cf7ac | Mostly transfers; each Gram pass also decodes every row again |
| 3 servers of 2 cores, s | 15 | **25 healthy, 84 degraded, 155 at the failure** | The weighted sum alone takes 11 s, and 25-30 s from parity |
| 2,000 members, s | 8 | 7.4 (two rounds with history) | |
| 15 against 5 servers | 2.5x | **2.0-2.2x** | Every server builds the whole model |
| 5,000 members | 20 s, 5 s, 4 GB | 13.5 s, 0.6 s, 3.95 GB | |
| 1 GB model, s | 8 | **8.6** | Every server writes and hashes 1 GB, 5 s |

The 2-core run departed from its plan. Uploads came within 100 s, six times the rate of a ten-minute
round. The server was killed during round 3, and the load generator's timeout ended the run after
nine rounds of ten. It also predates the last change below.

## Verification

The float64 replay matched every version that it checked, within half a quantization level. The
lowest cosine with a decoded update was 2.3e-4. With an unrounded update it was -6.1e-4 on the
reference load, -1.4e-3 with the 1 GB model, -3.0e-3 with 2,000 members and -1.2e-2 with 5,000.
Not checked: versions 5 to 9 on 2 cores, and the run with whole downloads.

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
