# Detecting an old or damaged etcd disk

## Problem

With D and E down, A, B and C acknowledge a write and are killed. C returns from an older copy, with
D and E. etcd lets it vote, and a linearizable read returns the older value. Nothing on C's disk
shows that it is old, and there is no quorum to ask.

## Options

| Option | Outcome |
|---|---|
| Always rejoin under a new ID | Not built. A power loss of the whole cluster, or one restart while f servers are dead, would never recover. |
| Compare Raft term and index with peers | Not built. It needs the log parsed before etcd starts, and a lagging intact member looks like an old one. |
| A counter of starts | Not built. It misses a snapshot of a running server, the usual way to get an old disk. |
| A counter that advances twice a second, sent to every peer directly | Not built. 420 requests a second on 15 servers. |
| The same counter published through etcd and copied to every disk | Chosen. 30 small writes a second on 15 servers. It stops without a quorum, when there is nothing new to lose. |

It now advances at that rate only after writes ([idle cost](idle-cost.md)).

The counter leaves a window of about a second. A write committed through the peers before etcd
starts closes it whenever they have a quorum of their own, which covers every case with at most f
failed servers.

## What each part gains

Each was disabled alone, with real etcd processes:

| Disabled | Result |
|---|---|
| Comparison with the peers' records | In the sequence above, C, D and E formed a quorum and answered without the write. With it they stay unavailable until A returns. |
| A returning server's check that the cluster still has its recorded writes | After an undetectable rollback, the returning server could not serve a read within the test's 120 s. With it the whole test takes 11 s. |

The barrier write and the waits below rest on argument, and were not measured alone.

## Wrong first ideas

- "Wait briefly for peers, then start." An old disk that boots first would see nobody, start, and
  form a quorum with peers that know better. A server now waits until f + 1 disks are present, since
  nothing can commit before that anyway.
- Counting any reachable peer toward that number. A wiped peer has no record and no vote.
- Requiring the barrier whenever a majority of supervisors answers. After a power loss all would
  wait for one another. It is required only when a majority already runs etcd.
- Relying on etcd to notice a damaged database. It fails on a broken header or log, but its pages
  have no checksums, and it started normally on a file with an altered value. Its own periodic check
  raises an alarm that stops every member, so the supervisor compares hashes and rejoins.
