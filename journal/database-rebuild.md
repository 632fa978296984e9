# Rebuilding a database that a damaged leader has copied

## Problem

A Raft snapshot [replaces the last intact database](bugs/malformed-leader-overwrites-last-intact-database.md) by the leader's malformed file. The server keeps its earlier
file, but [writing keys back through Raft](key-repair.md) repairs no page. Only a restore ended that state, and lost everything since the backup.

## Options

| Option | Outcome |
|---|---|
| The intact server refuses the snapshot | Not built. Its log is behind, so it could neither follow nor lead. |
| The leader checks its file before each snapshot | Not built. etcd has no hook for that, so all Raft traffic would need a proxy. A periodic check leaves a window. |
| etcd keeps its whole log, and never sends a snapshot | Not built. It holds the log in memory, and a restarted leader has none before its last snapshot. |
| Found a new cluster from the earlier file | Not built. No local evidence shows which later writes were confirmed, so it would be an old disk that votes. |
| Complete the readable entries from the earlier file, until they match a content digest | Built, and replaced; commit 18011c30 has it. It failed for an entry that the earlier file lacked, a page with a key deleted since, damage outside the keys, a crashing etcd, and a missing digest. Its results [could differ](bugs/rebuild-test-hides-a-position.md). |
| **Undo the snapshot, and let etcd replay the Raft log on the earlier file** | Chosen. It reads nothing of the damaged file, and has the same result on every server. |

## Design

**Checkpoint.** Every 5 s, a server stores etcd's small buckets, with the applied index and the members, and the revision of the last row. All are of one transaction.
With the retained file's rows up to that revision, they are the database at that index.

**Compaction.** If that file has [compacted the checkpoint's rows](bugs/compaction-prevents-rebuild.md), the server finds a later pair of index and revision in its own log.

**Purge.** The supervisor deletes old segments and `.snap` files in place of etcd, and [only after a confirmed barrier](bugs/purged-log-prevents-rebuild.md).

**Log.** The server joins its own log with its peers', backward from its last entry. Logs that share an entry's term and index are equal up to it, so no commit index is needed.
It writes one new segment, with its own term and vote, and one rename commits the new files. The rules for old disks see the same last entry.
A log whose end is damaged is not rewritten before the disk's check has seen that.

**Source.** A server that receives a malformed file asks all voters to check theirs. The leader then stops answering requests, and yields to an intact server.

**Placeholder.** The leader's own file has no intact predecessor. If etcd crashes on it, the intact servers can lack a majority to replace it.
The server then rebuilds from its checkpoint without any key. An extra bucket marks that file, and every snapshot of it, as malformed.

**Well-formed copies** are rebuilt only after ten failed repairs of their keys, since a repair needs no operator.
The damaged servers then differ from the rebuilt one, and an operator discards them. On three whole servers, with a revocation hidden on two, all 341 lists of members that were
answered had it, and every other request failed until the two were discarded.

A rejoin discards the log and the earlier file. So a damaged server rejoins only once a peer has applied a barrier, and has then walked its file and found it well-formed.

A file that equals only malformed ones is checked against the digests. It may be intact, if the damage changed no key. Or etcd has
rewritten the damaged page before the snapshot, and the keys need their repair.

## Wrong guesses

- That a replay must reimplement etcd's transactions. etcd replays its log at every start.
- That the retained file's `consistent_index` is its own. From 3.5 on, etcd's hook writes the snapshot's index to the old file as it closes it, and a commit just before that can
  store rows without their index. Neither of the file's two headers is reliable then, hence the checkpoint. This was read in etcd's source.
- That a peer's report shows whether its file is well-formed. A running leader walks its file only after a mismatch, and its copies equal it. In the first test with
  one damaged disk, the copy rejoined every 13 s, and discarded its earlier file in doing so.
- That a paused server gets a snapshot after 10,000 entries. etcd keeps its whole log for 30 s after it has sent any snapshot.

## Cost

- One synced write of a few kB every 5 s, and five `.snap` files instead of two.
- One confirmed barrier before each purge, and up to 1 GB of log on a server whose requests are not confirmed.
- One barrier, and one walk of a peer's file, before a damaged server stops and again before it rejoins.
- The rebuild holds the earlier file's rows and the log in memory, and restarts etcd.

## Limits

The servers keep their files, and answer 503, if no server has both of these:

- A peer's log that reaches back to its own. The peers keep every entry since the last confirmed request, up to 1 GB. So a server that has confirmed that request qualifies.
  One that was absent for longer may not, and is needed only if a majority of the databases is damaged or lost. A peer of 0.5.0 supplies no log.
- A known index for a revision that its earlier file has not compacted. That is missing only if the file was compacted after its last checkpoint, and either every write since the compacted
  revision has an equal request in the log, or the members changed both before and after those writes. The first has a test that is expected to fail, in `test_database_rebuild.py`.
