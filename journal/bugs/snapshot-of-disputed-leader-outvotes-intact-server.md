# A damaged leader's snapshot outvotes the intact server (open)

- **Found by:** a model tester of the core.
- **Symptom:** One of three servers was stopped for 11,000 Raft entries, and a bit flipped in a key's revision on the leader. The returning
  server received that leader's snapshot. The two outvoted the intact server, and an update that it had acknowledged was 404.
- **Cause:** No checksum covers revisions, so the disputed leader keeps sending snapshots, and a copy counts as an independent vote.
- **Fix:** None yet.
- **Test:** None yet.
