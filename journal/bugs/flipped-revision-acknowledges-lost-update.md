# A server with a flipped revision acknowledges an update that no other server records (open)

- **Found by:** a model tester of the core.
- **Symptom:** One bit of a key's `mod_revision` was flipped in the database of a running server. That server answered an upload
  with 200, and the receipt was 404 on both others. The next comparison, within a minute, stopped the server, with a message
  that blames the others.
- **Cause:** Checksums cover keys and values, but not revisions. The server read the damaged revision and compared it in its
  transaction. Each etcd member evaluates comparisons on its own database, so the transaction succeeded only there.
- **Not yet attempted.** Two designs were considered:
  - Comparing "not modified after the read" instead of equal revisions. It hides flips that lower a revision, but one that
    raises it still makes the member diverge.
  - Confirming each commit on a second member, as deletions do, and blocking the local store on a mismatch. It would close the
    gap, and adds a round trip to every write. Receipts of duplicates and publications need it too.
- **Test:** `tests/supervisor/test_open_revision_bugs.py`, which is expected to fail.
