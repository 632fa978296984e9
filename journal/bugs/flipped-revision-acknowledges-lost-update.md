# A server with a flipped revision acknowledged an update that no other server recorded

- **Found by:** a model tester of the core.
- **Symptom:** One bit of a key's `mod_revision` was flipped in the database of a running server. That server answered an upload
  with 200, and the receipt was 404 on both others. The next comparison, within a minute, stopped the server, with a message
  that blamed the others.
- **Cause:** Checksums cover keys and values, but not revisions. The server read the damaged revision and compared it in its
  transaction. Each etcd member evaluates comparisons on its own database, so the transaction succeeded only there. The server's
  own position diverged in the same way, and then looked like a write that the others had lost.
- **Fix:** `metadata/confirmed.py` returns a read, or the outcome of a commit, only after the members of f other servers (at least
  one) have returned the same entries. That also covers a transaction that fails only locally, a duplicate's receipt and a hidden
  key. Any peers will do, so a majority suffices. A mismatch answers 503 and starts a comparison. A server records its own position
  as committed only after the same confirmation.
- **Rejected:**
  - Comparing "not modified after the read". A flip that raises a revision still makes the member diverge.
  - Confirming only commits. A retry reads the unconfirmed receipt, and acknowledges it as a duplicate.
  - Reading the peer only at the local revision. A member that has missed a write agrees with its peer's past.
- **Cost:** Every read and commit is followed or accompanied by a read on f peers, through `etcd_client_port`.
  `benchmarks/metadata.py --servers 3`, three runs each, on one machine with a load average of 100 on 32 cores:

  | | Before | After |
  |---|---|---|
  | One commit, median ms | 3.6 to 4.1 | 10.4 to 13.8 |
  | One read, median ms | 3.9 to 4.8 | 7.7 to 9.6 |
  | 64 at once, commits a second | 2,792 to 3,143 | 958 to 1,205 |
  | 64 at once, reads a second | 3,085 to 4,565 | 1,483 to 1,641 |

  An intact server whose only reachable peer has diverged answers 503.
- **Test:** `tests/supervisor/test_confirmed_results.py`. It replaces an expected failure that read the flipped revision through the
  store, which now refuses that.
