# An intact server cannot follow a leader that a reverted disk has elected

No acknowledged write is lost.

- **Found by:** a model developer, from a model tester's lead that a reverted disk votes twice in one term.
- **Symptom:** A data directory is reverted without a reboot, by so little that it lacks only a vote, reads or unacknowledged writes. It elects
  a leader with a lagging server while the third is absent. When the third returns, it answers 503, and the other two have no spare vote.
  In one run, two servers led in the same term. All three recovered by themselves, with the second leader's acknowledged update.
- **Cause:** `/dev/shm` covers only the entries on which an answer has relied, so that disk counts as current. The third server has
  committed other entries at the same indexes, and etcd never overwrites those.
- **Fix:** A member whose commit index stalls while a verified majority advances compares the terms of its log's committed entries with a peer's.
  If they differ, it rejoins. Before, it waited 5,000 to 10,000 entries for the leader's snapshot.
- **Kept:** That wait, if the logs differ at an entry that the server has recorded for an answer. After a revert outside the failure model,
  its disk could then hold the only copy of an acknowledged write.
- **Rejected:** Preventing it needs a record of every vote and entry before etcd sends its reply, for which etcd has no hook.
  A rejoin after a timeout would also discard an intact disk that is receiving a snapshot on a slow link.
- **Cost:** Two servers read their logs after 8 s of such a stall, and again whenever its duration has doubled.
- **Test:** `tests/supervisor/test_open_disk_bugs.py::test_server_follows_a_leader_that_has_lost_unrecorded_entries`.
