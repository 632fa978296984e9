# A rebooted server waited for a peer that could not run etcd

Fixed for a server whose log is not behind, and otherwise open.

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
- **Still open:** A rebooted server whose log is behind, unless the witnesses of a [clean stop](../clean-stops.md) confirm it. It may have lost a write, and the failing peer may start at any moment and elect a
  leader with it, so a timeout is unsafe. If only the failing peer has the later entries, no fix is possible. Otherwise that peer would have
  to promise durably not to vote, which was not attempted. The testers' cases with a full disk and a damaged snapshot file passed once each.
  That with a blocked port passed in 3 of 5 runs, with equal logs. In the one failure whose logs were read, the blocked server had one more entry.
- **Tests:** `tests/supervisor/test_disk_proofs_at_start.py`: `test_rebooted_disk_with_every_recorded_write_starts`,
  `test_rebooted_disks_with_equal_logs_all_start`, and the expected failure `test_rebooted_lagging_disk_replaces_a_peer_without_etcd`.
