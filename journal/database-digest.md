# Verifying a copied etcd database

## Problem

A Raft snapshot copies the leader's database with its damage. While the third server was absent, the two equal databases
[confirmed each other](bugs/damaged-leader-and-its-copy-serve.md), and served without a key that had been written. That takes only one damaged disk.

## Options

| Option | Outcome |
|---|---|
| No copy counts until an independent majority has compared it | Built earlier. Two intact servers of three stopped after ordinary outages. |
| A digest in a key that every transaction updates | Not built. All transactions would conflict. |
| A stored hash of the last compared revision | Not built. It misses the last minute's writes, and etcd compacts that revision. |
| A sum of entry hashes that each supervisor updates from a watch | Chosen. It adds no transaction, and its state is three integers. |

A watch with `prev_kv` supplies the hash to subtract, so the supervisor keeps no table of keys. The copy scans its own database at the revision
of a peer's digest. A compacted watch, or a missing revision, ends the digest. A scan restarts it after the next comparison that verifies the database.

## Wrong first ideas

These were corrected by reasoning, before they were built.

- The source checks itself, and reports the result. Damage after that check would reach the copy unnoticed.
- Any matching digest verifies a copy. After a snapshot, etcd replays events from the copied file, so the receiver's digest can adopt the damage.
  The digest of a replaced file counts only in a majority. That also covers a defragmentation on every server.
- Blocking the copy's own requests is enough. The running source reads the copy's etcd member directly to confirm its results. A peer now
  confirms only once its supervisor has recorded the revision, which it refuses for an unverified copy.
- Comparing every 2 s during a dispute is harmless. Each comparison adds Raft entries, and 5,000 of them make etcd overwrite the absent, intact
  database. The interval now doubles while the differing servers are absent.

## Cost

The throughput part of `benchmarks/metadata.py --servers 3`, in three alternating runs, on 32 cores with a load average of about 40.
The watch and the stricter confirmation were not measured separately.

| | Before | After |
|---|---|---|
| One commit, median ms | 19.3, 11.3, 16.0 | 19.3, 14.7, 18.2 |
| 64 at once, commits a second | 1,096, 1,173, 1,065 | 997, 922, 810 |
| One read, median ms | 3.4, 4.0, 4.1 | 4.0, 4.4, 5.6 |
| 64 at once, reads a second | 1,725, 1,786, 2,023 | 1,972, 1,683, 1,897 |

Each start of etcd also scans all keys once, after the server has begun to answer.

## Limits

- After a restart, the writes since the stored digest are replayed from the database itself: about 20 ms of them after a kill, and those since the last
  writeback after a power loss. Only checksums, the structural check and the check for missing revisions cover these.
- A mismatch stops the servers, and discards no database. An operator decides that, since a defect of etcd's watch could cause a mismatch too.
