# A damaged leader's snapshot outvotes the intact server (open)

- **Found by:** a model tester of the core.
- **Symptom:** One of three servers was stopped for 11,000 Raft entries, and a bit flipped in a key's revision on the leader. The returning
  server received that leader's snapshot. The two outvoted the intact server, and an update that it had acknowledged was 404.
- **Cause:** No checksum covers revisions, so the disputed leader keeps sending snapshots, and a copy counts as an independent vote.
- **Partial fix:** The [structural check](lost-key-outvotes-intact-server.md) compares each entry's revision with its position in the file.
- **Still open:** A file that is well-formed again, because etcd has rewritten the damaged page or compacted the entry, outvotes the
  intact one together with its copy. No fix was tried. One candidate: a database that lacks a key of a verified peer is corrupt.
- **Test:** An expected failure in `tests/supervisor/test_open_disk_bugs.py`, `test_copy_of_a_diverged_database_outvotes_nobody`.
  It edits two files instead of sending a snapshot.
