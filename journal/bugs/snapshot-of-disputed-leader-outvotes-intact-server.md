# A damaged leader's snapshot outvoted the intact server

- **Found by:** a model tester of the core.
- **Symptom:** One of three servers was stopped for 11,000 Raft entries, and a bit flipped in a key's revision on the leader. The returning
  server received that leader's snapshot. The two outvoted the intact server, and an update that it had acknowledged was 404.
- **Cause:** A copy counted as an independent vote. The [structural check](lost-key-outvotes-intact-server.md) exposes the damage only
  until etcd rewrites the page or compacts the entry.
- **Fix:** `supervisor/provenance.py` records the inode of a database that is known to be independent. A file that replaced it is a copy
  until it has equalled those of all peers, or of an independent majority. Copies do not count toward a majority, so all three servers
  answer 503 and keep their files. That dispute is stored, and neither a restart nor the absence of the dissenter ends it.
  An operator ends it with `--discard-database` on the damaged servers, which then count as malformed.
- **Rejected:**
  - Taking the leadership from a disputed server. Both sides are disputed, and the snapshot can precede the dispute.
  - Preferring the database with more keys. A transaction that succeeded on one member adds keys, and a lost deletion revives one.
- **Follow-up:** A model tester of this fix destroyed the dissenter's machine. Its replacement could not join, since the others did
  not know its address. A server without a database now says so in its own requests, which ends the dispute. The same tester
  showed that a copy which arrived during the dissenter's absence served alone. It now adopts the dispute of its source.
- **Cost:** If a well-formed database with valid checksums diverges while another server holds an unchecked copy, rounds wait for an
  operator, whichever server is damaged. A copy is usually checked within seconds, but not while a server of three is absent.
- **Limit:** If the intact server was absent from before the damage was noticed, the damaged database and its copy served, until
  [a later fix](damaged-leader-and-its-copy-serve.md).
- **Test:** `tests/supervisor/test_database_copies.py`, with a real snapshot. It replaces an expected failure that made the same edit
  in two files, which is two independent faults among three servers.
