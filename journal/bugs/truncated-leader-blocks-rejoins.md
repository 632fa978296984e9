# A leader with a truncated database blocked every rejoin

- **Found by:** the [file sweep](../file-sweep.md), in `etcd/5/stopped/index-log/delete` with seed 1.
- **Symptom:** An emptied server started learner after learner, and none answered. A second emptied server waited for it. The three
  others kept serving, without redundancy.
- **Cause:** Two cases earlier, `etcd-database/truncate` had cut 2,000 bytes from server-5's database, and that server was not emptied
  since. If the bytes belong to a free page, the tree is well-formed and its hash equals the peers', so the server is `healthy`. But a
  snapshot copies every page that the header counts, from the file by its name, and fails at the early end. etcd logs that only as a
  warning, and tries again for as long as that member leads. A file that was deleted under a running leader had the same effect until
  the next scrub of the files, which is daily. The logs of the first failure were lost, but `running/etcd-next-log/flip` failed
  in the same way after the same truncation, and left the short file.
- **Fix:** A file that is shorter than its page count is malformed, and so is a running member's deleted file. The header is read
  before etcd starts, and before each comparison, once a minute. Such a member gives up the leadership, and rejoins once the others
  have a majority without it.
- **Cost:** A rejoin, although no key was lost.
- **Test:** `tests/supervisor/test_incomplete_databases.py`. Without the fix, all four cases time out.
