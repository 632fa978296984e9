# Rebuilding a database that a malformed leader has copied

## Problem

A Raft snapshot [replaces the last intact database](bugs/malformed-leader-overwrites-last-intact-database.md) by the leader's malformed file. The server keeps its earlier
file, but [writing keys back through Raft](key-repair.md) repairs no page. Only a restore ended that state, and lost everything since the backup.

## Options

| Option | Outcome |
|---|---|
| The intact server refuses the snapshot | Not built. Its log is behind, so it could neither follow nor lead. |
| Found a new cluster from the earlier file | Not built. No local evidence shows which later writes were confirmed, so it would be an old disk that votes. |
| Apply the peers' Raft logs to the earlier file | Not built. It would reimplement etcd's transactions, and etcd deletes old segments. |
| Drop the malformed pages, and leave the rest to the repair of keys | Not built. A well-formed file without some keys would count as the only remaining database. |
| **Write a new file from the readable entries and the earlier file** | Chosen. It is installed only if it has the revision and the value of a content digest. |

## Design

The member keeps its Raft log, its ID, its applied index and its record, so the rules for old disks are unchanged. Only the keys' bucket is
completed, with the same search as in the repair of keys. The digest must be the newest that a running server has, and of a file that no snapshot has replaced.

A rejoin discards the digest and the earlier file. So a damaged server now rejoins only once a peer has applied a barrier, and has then walked its file and found it well-formed.

A file that equals only malformed ones is checked against their digests. It may be a rebuilt file whose damage changed no key. Or etcd has
rewritten the damaged page before the snapshot, and the keys need their repair.

## Wrong guesses

- That a peer's report shows whether its file is well-formed. A running leader walks its file only after a mismatch, and its copies equal it. In the first test with
  one damaged disk, the copy rejoined every 13 s, and discarded its earlier file in doing so.
- That a paused server gets a snapshot after 10,000 entries. etcd keeps its whole log for 30 s after it has sent any snapshot.

## Cost

- One barrier, and one walk of a peer's file, before a damaged server stops and again before it rejoins.
- The rebuild holds both files' entries in memory.
- A rebuilt file can lack superseded entries, so its hash can differ from an intact one's until etcd's next compaction. An intact server that returned 10 s after
  such a rebuild waited 54 s until all three servers were verified, against 5 s if the file lacked no entry.

## Limits

The servers keep their files, and answer 503, in these cases:

- The damage is outside the keys' bucket, as in the root page, or stops etcd on so many servers that no majority runs.
- A lost entry is newer than every earlier file, or lies in one page with keys that were deleted since.
- No running server has a current digest.

Both halves of the second case have a test that is expected to fail, in `test_database_copies.py` and `test_database_rebuild.py`.
