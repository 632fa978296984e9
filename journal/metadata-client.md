# The metadata client

## Problem

600 members make about 8 metadata operations each in a 3 s round, or 1,600 a second, through etcd's
JSON gateway or SQLite. A leader change must cost about 2 s.

## Batching

One process, 64 concurrent requests, three alternating runs on a busy machine (AMD EPYC, 32 shared
cores, etcd 3.4.23):

| Change | Without | With |
|---|---|---|
| etcd, 5 members: concurrent small reads share a transaction | 2,821, 2,434, 2,205 a second; 278-364 us of client CPU each | 3,728, 4,223, 3,787; 94-120 us |
| SQLite: concurrent commits share an fsync | 1,644, 1,594, 1,379 a second | 9,885, 15,172, 15,934 |

A larger gain on etcd was expected. The remainder is probably the gateway's JSON conversion, which
is paid per key; it was not profiled. Commits reach 1,600 to 2,100 a second unbatched. Nesting them
in one etcd transaction came [later](idle-cost.md): all comparisons are evaluated before any write, so only
disjoint transactions could share one.

Waiters share one watch per prefix, because closing a watch closes its TLS connection.

## Timeouts

Small requests time out after 1.5 s, which gives 1.6 s from a killed or paused leader to the next
write (6 runs). A 30 MB read takes 2.1 s, so one timeout cannot serve both: a large read continues
for as long as small probe reads succeed.

A transaction with no operation is answered from local state, even if it has comparisons. The client
adds one range to it.

## etcd 3.4.16

Running the suite on conda-forge's build found two differences from Debian's 3.4.23:

- Its gateway refuses replies over 4 MiB, for reads and watch events. A refused read is now repeated
  in pages at one revision.
- After the leader was killed, the first read took 1.1, 1.5, 1.0 and 8.5 s (3.4.23: 1.0, 1.0, 1.0
  and 1.7 s). Sending retries through the Raft log would avoid that, but adds an fsync on every
  member exactly when the cluster is slow. Not built; the docs recommend the newer build.

## Growth

Three members, 209,000 overwrites of 1 kB in 8 minutes, compaction every minute and a snapshot every
5,000 entries: from the third minute on, each etcd held 153-170 MB of memory, the database 37-69 MB
and the directory 259-322 MB. Freed pages are reused, so there is no defragmentation.
