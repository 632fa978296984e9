# Two databases that had lost keys outvoted the intact one

- **Found by:** a model tester of the core. Its script is lost, and the tests reconstruct the case.
- **Symptom:** One flipped bit in a page's element count hid receipts from etcd. A lagging server received that file as a
  snapshot, and the only intact database was discarded.
- **Cause:** Only values had checksums, and a key that is missing fails none.
- **Fix:** The supervisor checks the structure of the whole file: before etcd starts, after a snapshot, and after a mismatch.
  A malformed database answers no request, confirms and outvotes nobody, and gives up the leadership. Its server starts etcd
  on it only if all servers are present and the others have no quorum, so that one intact copy can repair the rest.
- **Cost:** Two passes over the file at each start. With a malformed database and an absent server, rounds can wait.
- **Follow-up:** The first version [reported false damage](live-walk-reports-false-damage.md) in a busy database.
- **Test:** `tests/supervisor/test_malformed_databases.py`.
