# Slow acknowledgements in some rounds of the reference load

## Problem

With five servers and all members on one machine, the 99th percentile of the acknowledgement was about 1 s in some rounds and 2.5-8 s in others,
in 0.4.0 too. It was never slow in round 1.

## Measurement

A separate process wrote and synced 4 KiB every 50 ms on the servers' disk. Six runs of three rounds on an otherwise idle 32-core AMD EPYC VM,
half of them with [reused shard files](shard-file-reuse.md). The models of these runs were not verified.

| Slowest sync of the probe (s) | Rounds | Acknowledgement p99 (s) | Uploads (s) | Requests to etcd per update | Servers' CPU in rounds 2 and 3 (core-s) |
|---|---|---|---|---|---|
| 0.20-0.85 | 9 | 0.69-1.68 | 10-16 | 4.5-6.7, once 14 | 208, 222, 248 |
| 1.60-3.06 | 9 | 2.50-8.14 | 13-29 | 9-20 | 241-321 |

The acknowledgements are slow exactly when the disk stalls, and a receipt has to wait for the disk. The five servers write 8.8 GB a round to one
virtual disk. The stall is probably the host's throttling of writes, which cannot be observed from inside.

The servers amplified it. Forwarded metadata requests timed out after 1.5 s, and the workers then sent their own, which cost about 40 core-seconds.
Their backoff lasted into the next round, which is the one with 14 requests and 248 core-seconds. In some stalls, etcd's leader and the coordinator
moved, and a few uploads failed and were repeated.

## Wrong guesses

| Guess | Evidence against it |
|---|---|
| Deleting the previous round's shards at once | With reused files, no update's file is deleted, and four of six later rounds stalled, against five of six. Deleting 6.6 GB under writes delayed the probe by at most 45 ms. |
| The duplicate of a shard request after 1 s | It starts only once a request is already slow, and repeats one batch of each worker. It was not disabled to measure its share. |
| The kernel's periodic writeback of the unsynced model cache | These VMs write dirty pages back after 600 s, which is longer than a run. |
