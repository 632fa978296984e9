# Linearizable reads

## Problem

etcd confirms a read with a round of heartbeats (ReadIndex). A follower repeats an unanswered request
after 0.5 s with the same ID, so a delayed acknowledgement can confirm a later read
([etcd issue 20418](https://github.com/etcd-io/etcd/issues/20418)). A leader that was paused and
deposed then returns a value from before an acknowledged commit. P2, revocation and garbage collection
all rely on these reads.

`tests/metadata/test_linearizable_reads.py` produced old values on 3.4.23 and 3.5.16. It also showed
that a transaction with comparisons and no write succeeded on an old revision.

## Options

Deleting an absent key sends a request through the Raft log. It creates no revision, so it wakes no
watch and leaves nothing to compact, and it has no quota cost. Five members of 3.4.23 on one machine
with a load average of about 30 on 32 cores, three alternating runs:

| | ReadIndex | Delete in the read's transaction | Delete, then read at its revision |
|---|---|---|---|
| Three keys, alone: median ms | 8.6, 8.2, 10.6 | 13.6, 13.6, 13.6 | 18.8, 19.5, 17.4 |
| Three keys, 64 at once: reads a second | 2,312, 1,756, 1,525 | 1,882, 1,626, 1,692 | 1,731, 1,440, 1,439 |
| A prefix of 100 keys: median ms | 15.9, 13.5, 12.7 | Not built | 18.6 to 28.9 (six runs) |
| Leader killed, until a read: s (five runs) | 1.0 to 1.5 | 1.6 to 1.7 | 1.6 to 1.7 |

An earlier series gave 4.6 to 5.3, 6.9 to 7.7 and 9.5 to 11.2 ms for the first row, and ended when a
prefix read exceeded its 3.5 s timeout at a load average of 40. The cause was not established.

Small reads use the second column. They were already batched, so a process has at most one such entry
in flight. Large reads use the third and share that batch for their delete, because a read inside an
entry would block the member's apply loop.

## Not done

Skipping the delete on fixed versions. The follower repeats the ID and the leader gives the wrong
answer, so every member's version matters, and any member can restart with an older patch release
between the check and the read. The gain would be a few milliseconds.

## At the quota

Older releases refuse every transaction once the file reaches its quota, even a read-only one, but
not a lone delete or range. Reads then fall back to one delete and one request per range at its
revision, so that the status can still report the alarm.
