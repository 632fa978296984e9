# A server with a flipped revision acknowledged an update that no other server recorded

- **Found by:** a model tester of the core.
- **Symptom:** One bit of a key's `mod_revision` was flipped in the database of a running server. That server answered an upload
  with 200, and the receipt was 404 on both others. The next comparison, within a minute, stopped the server, with a message
  that blamed the others.
- **Cause:** Checksums cover keys and values, but not revisions. The server read the damaged revision and compared it in its
  transaction. Each etcd member evaluates comparisons on its own database, so the transaction succeeded only there. The server's
  own position diverged in the same way, and then looked like a write that the others had lost.
- **Fix:** `metadata/confirmed.py` returns a read, or the outcome of a commit, only after a majority of
  members has returned the same entries. That also covers a transaction that fails only locally, a duplicate's receipt and a hidden
  key. Any peers will do, so a majority suffices. A mismatch answers 503 and starts a comparison. A server records its own position
  as committed only after the same confirmation.
- **Rejected:**
  - Comparing "not modified after the read". A flip that raises a revision still makes the member diverge.
  - Confirming only commits. A retry reads the unconfirmed receipt, and acknowledges it as a duplicate.
  - Reading the peer only at the local revision. A member that has missed a write agrees with its peer's past.
- **Failed attempt:** The first version read the peers through the Raft log. With five servers, a round had 228 entries instead of 82,
  and took 1.15 s instead of 0.76 s. Majorities intersect, so only the outcome of a transaction without an effect needs that.
  A model tester noted that they can intersect in the damaged member, so a peer must also have reached the local revision.
- **Cost:** Every read and commit needs a read on enough peers for a majority, through `etcd_client_port`. A round of a small model
  with five servers took 0.72 s instead of 0.62 s (one run of 15). `benchmarks/metadata.py --servers 3`, three runs each, on one machine
  with a load average of 60 on 32 cores:

  | | Before | After |
  |---|---|---|
  | One commit, median ms | 5.0 to 5.8 | 7.5 to 8.4 |
  | One read, median ms | 4.4 to 6.6 | 5.9 to 7.0 |
  | 64 at once, commits a second | 2,356 to 2,393 | 1,189 to 1,426 |
  | 64 at once, reads a second | 3,077 to 3,419 | 1,570 to 1,653 |

  An intact server whose only reachable peer has diverged answers 503.
- **Test:** `tests/supervisor/test_confirmed_results.py`. It replaces an expected failure that read the flipped revision through the
  store, which now refuses that.
