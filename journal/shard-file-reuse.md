# Overwriting the files of deleted shards

## Problem

In a profile of the reference round on five servers, `pwritev` had 16 of the HTTP workers' 99 core-seconds, and 11 of those provided new pages.
That VM returns free memory to its host, so a page that has been free for two seconds is expensive again. Each round also deletes about as many
shards as it stores, which was suspected of [delaying acknowledgements](acknowledgement-stalls.md).

## Options

Writing and syncing 1,500 files of 4.4 MB at 150 a second, on ext4 with `discard`, on a busy 32-core AMD EPYC VM. Two runs each, except the first row.

| Option | CPU a file (ms) | Median write (ms) | Slowest write (ms) |
|---|---|---|---|
| New files, with nothing deleted meanwhile | 17.4 | 26 | 189 |
| New files, while the previous ones are deleted at once | 7.2, 6.6 | 25, 7 | 718, 103 |
| The same, with 25 ms between deletions | 6.7, 7.1 | 6, 8 | 55, 89 |
| Rename and overwrite the previous ones (kept) | 1.7, 1.8 | 4, 4 | 13, 55 |

The gain in a cluster is far smaller, about 4% of an upload. Five servers, updates of 13 MB:

| Measurement | Before | After |
|---|---|---|
| Samples in `pwritev`, with the spool, in round 4 of 72 members: one run, side by side (ms an upload) | 13.6 | 7.4 |
| HTTP workers' CPU in five simultaneous bursts of 24, 14 s apart (ms an upload) | 168 (149-186) | 159 (150-171) |
| HTTP workers' kernel time in the uploads of rounds 2 and 3 of the reference load, on a VM that keeps its memory: three alternating runs (core-s) | 34 (27-69) | 31 (27-43) |

The last row is a tie. Its rounds follow each other at once, so a burst starts before the previous round has been collected, and
round 2 has nothing to reuse. Rounds of ten minutes were not measured.

## Why it is safe

- A file is overwritten only if the kernel grants a write lease, which proves that no process has it open or mapped, and if it has one name.
  A paused writer of the deleted shard would otherwise corrupt an acknowledged one. Without leases, as on NFS, the file is deleted.
- A missing batch left a hole in a new file, which sealing detects. A reused file has no holes, so sealing also checks one record of each earlier batch.
  A record's checksum covers its object ID, so no reader accepts an old record.
- The syncs are unchanged. Damaged shards are not reused.
- Spare files are deleted within a second once they exceed the free space beyond twice the reserve.

The cost is that a deleted update's bytes can stay in `spare-shards/` for 15 minutes, and count as used disk space meanwhile.
