# A rebooted server waited for a peer that could not run etcd

Partly open: a peer whose supervisor hangs after it has announced its start.

- **Found by:** a model tester of the core, and one of the operator's tools. It is a regression of
  [this fix](rebooted-disk-without-last-second-votes.md).
- **Symptom:** One of three servers had a full disk, a damaged snapshot file or a blocked `etcd_peer_port`. After a reboot of another
  server, or of all, the two intact ones answered 503 until `--confirm-disk`.
- **Cause:** Unproven disks only completed a bare majority, which included the failing server. The intact one lost on its name, or to a proven
  disk with a shorter log.
- **Fix:** A report's `last_entry` includes what the supervisor has recorded since its start. An unproven disk also starts if all servers
  are present and none reports a later entry. f + 1 servers record each acknowledged write, so one with an intact disk reports it.
- **Rejected:** Comparing only the ends of the logs at each server's start. A running peer's is outdated, so a reverted disk started:
  `test_rebooted_disk_without_a_write_of_a_running_peer_waits`.
- **Failed attempt:** The first version relied on the recorded entry alone, which omits later reads. A model tester of the fix reverted a
  disk by ten reads. It elected a leader without those committed entries, and the intact server could not follow. A starting server now
  also asks each running etcd for its commit index. The same test covers that.
- **Cost:** None.
- **Second fix,** for a rebooted server whose log is behind. It starts if all are present and a majority of the others report the latest entry,
  since every quorum then includes one of them. And a server whose etcd has exited three times in a row while such a peer waits **withdraws**:
  it creates a file, treats its own disk as unproven, and ranks last as long as another log covers its own. The others' first barrier ends that.
- **Found on the way:** The enumeration lost a write once it let etcd exit inside a running process. The report then had an outdated entry, and no
  etcd could be asked. The supervisor now reads the log's end after each exit, and reports none until then.
- **Cost of the second fix:** If a third server fails between the withdrawal and that barrier, the withdrawn disk needs `--confirm-disk`.
- **Third fix,** for a peer whose etcd keeps running, as behind a blocked `etcd_peer_port`. After 15 s without a quorum beside such a waiting server, its own supervisor
  stops it, and withdraws. The enumeration already let any server do that at any moment.
- **Still open:** The failing peer's supervisor hangs after it has announced its start, and its log differs from the latest. It may resume and elect a leader
  at any moment, so a timeout is unsafe. If only the failing peer has the later entries, no fix is possible.
- **Not built:** A timeout in the hanging supervisor itself. It must store its withdrawal first, and what it waits for between the announcement and etcd's start is mostly that same disk.
  A withdrawal in memory alone would end with the process, which could then vote again.
- **Tests:** `tests/supervisor/test_disk_proofs_at_start.py`: `test_rebooted_disk_with_every_recorded_write_starts`,
  `test_rebooted_disks_with_equal_logs_all_start`, `test_rebooted_lagging_disk_replaces_a_peer_without_etcd` and
  `test_peer_whose_etcd_fails_yields_to_a_rebooted_lagging_disk`. The third fix is the latter's case `isolated`, and the open part its case `hanging`.
