# Restoring keys that a damaged leader has copied

## Problem

A Raft snapshot replaces a lagging member's database before anybody has checked it. One silently damaged leader could therefore
[overwrite the last intact database](bugs/damaged-leader-and-its-copy-serve.md). The digest showed the damage, and nothing could undo it.

## Options

| Option | Outcome |
|---|---|
| Stop the copy's etcd, so that the absent server never lags far | Not built. A restarted leader, and any copy that leads, has no log before its snapshot, so a lag of one entry can suffice. |
| Found a new cluster from the earlier file | Not built. The file can lack a confirmed write that is only in the log, and no local evidence shows whether later writes were confirmed. |
| Write the damaged keys back through Raft | Chosen. It keeps every later write, and the digest checks the result before anything is changed. |

## Design

A hard link keeps the last verified database file, at no cost until a snapshot or a defragmentation replaces it. If every remaining database
fails the digest, each server compares its retained file with the current keys. A key that differs and is not newer than that file is damaged.
A key that is absent or newer may have been deleted or written since, so the repair tries each run of such keys in the order of their revisions,
which is the order of the pages. It writes only if the result has the value of a 63-bit digest. A damaged retained file therefore changes nothing.

A server that starts over 10,000 entries behind is certain to get a snapshot, and makes the same repair first.

The repair's transactions also write `cluster/repair`, from which each digest learns the hashes that the keys had as they were written.

Readers rely on the order of revisions, and on their equality within a transaction. So the repair then writes the restored keys and all later ones
again, one original revision at a time, as a restore does. `cluster/repair-order` holds the original revisions meanwhile. Each server finishes
that work before it accepts a database, so a crash cannot leave it half done.

## Wrong guesses

That only damaged databases apply the repair. An intact one [can replay it](bugs/replay-misses-key-repair.md).

That a new revision for a restored key is harmless. It [made the servers delete a large value](bugs/key-repair-deletes-large-value.md).

That a put can overwrite a damaged key. A put continues the key's creation revision and version, which each member derives from its history
when it starts. After damage to a key's name, two of three members had other counters than the third, and their hashes differed for good.
The repair now deletes the keys first.

## Cost

- One transaction for each later revision that still has a key, while the servers answer 503.
- After a snapshot or a defragmentation, the earlier file's space is freed only once the new one is verified.

## Limits

The retained file stays, and the servers answer 503, in these cases:

- The copied file is malformed, which no transaction repairs, and its [rebuild](database-rebuild.md#limits) fails too.
- The damaged key is newer than every retained file, or no server has a current digest, and that rebuild fails too.
- The servers with a digest run 0.5.0, which does not know `cluster/repair`. The keys are restored, and the operator must accept the database.
