# Planned moves

## Problem

The documented way to change the number of servers was a backup and a restore. Updates that were
acknowledged after the snapshot were lost, version numbers jumped, and only the operator's care kept
two deployments from accepting the same kits.

## Options

None of the rejected ones was built, so they have no measurements.

| Option | Verdict |
|---|---|
| Change the membership in place | Every shard's layout depends on the server count. Two layouts would have to coexist in storage, repair and every compute stage, and SQLite would have to become etcd. |
| Seal, back up, restore | Little code, but the seal would cover copying 28 GB twice, once by hand. Clients give up after 300 s. |
| The new servers pull | Needs a credential for members' updates on the new machines, and the client library inside the server. |
| The command relays snapshots, and seals before the last | Chosen. It uses the backup's routes to read, and the restore's functions to write. |

## The seal

Admissions, evaluations, served versions, transitions and administrative actions all write. Instead
of a check in each, the store adds one comparison to every transaction that writes a key which a
backup copies, so a new kind of record is sealed and moved with no further code. Fencing writes is not
enough for P2: an old server that has not noticed the activation could serve its last version after a
new server has served the next. So every read includes the move's key.

Activation is decided in the old deployment, and only then is the new one opened. In between neither
serves, and running the command again completes it. The other order would let both accept updates.

## What a restore had hidden

A restore archives every committed round while it renumbers. A move does not, which exposed two
dependencies. A report's revisions follow the metadata revisions of its evaluations, so the loader
writes the k-th evaluation of every version in its k-th transaction, each at most once. And the
archiver could run on rounds whose receipts were not loaded yet. Writing `committed` last stopped it,
but not the archiver of releases, so now no task of the coordinator starts before the load has ended.

## Finding the new servers

An HTTP redirect would not work: released clients take any 3xx for a proxy's failure, and curl drops
the credential. Old servers therefore forward requests. Released clients adopt a status's server list
only if it overlaps theirs, so the forwarder adds itself. They ask for it only every 10 minutes, so
the current client also learns the addresses from a header, before the seal.

## Measurements

One run each, on one shared 32-core machine at a load of 20, over loopback, with a 100 MB model, three
training members and 10 s rounds.

| Move | Objects | `move finish` | Seal until opening |
|---|---|---|---|
| 1 to 3 servers | 545 MB | 5.9 s | 0.10 s |
| 3 to 5 servers | 1,099 MB | 11.6 s | 0.16 s |

Loading the metadata of 600 members (24,000 evaluations and 16,000 receipts) into three servers took
6.6 s, all of which falls inside the seal. With the history checker's workload, 8 seeds of 1 to 3 to 5
servers, 64 kills of a server and 1,690 acknowledgements gave no violation
(`LAYERFAIR_MOVE_SEED_COUNT=8 pytest tests/faults/test_moves_under_load.py`).

## Damaged archives

Merging segments reads the last ones, and a backup reads all, so one unreadable segment stopped both
for ever. Marking its rounds as lost would have been enough to continue, but every server's index holds
the same frames, each with a zlib checksum. The coordinator rebuilds the segment from its index and
the intact stripes, and only the remainder is recorded as lost.
