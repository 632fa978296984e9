# An intact server cannot follow a leader that a reverted disk has elected

Open. No acknowledged write is lost.

- **Found by:** a model developer, from a model tester's lead that a reverted disk votes twice in one term.
- **Symptom:** A data directory is reverted without a reboot, by so little that it lacks only a vote, reads or unacknowledged writes. It elects
  a leader with a lagging server while the third is absent. When the third returns, it answers 503, and the other two have no spare vote.
  In one run, two servers led in the same term. All three recovered by themselves, with the second leader's acknowledged update.
- **Cause:** `/dev/shm` covers only the entries on which an answer has relied, so that disk counts as current. The third server has
  committed other entries at the same indexes, and etcd never overwrites those.
- **Ends with:** The leader's snapshot, after 5,000 to 10,000 more entries. Emptying the third server's data directory makes it rejoin at once.
- **Not attempted:** Preventing it needs a record of every vote and entry before etcd sends its reply, for which etcd has no hook.
  A rejoin after a timeout would also discard an intact disk that is receiving a snapshot on a slow link. A safe repair would compare
  the term of the last committed entry with the peers' logs.
- **Test:** `tests/supervisor/test_open_disk_bugs.py::test_server_follows_a_leader_that_has_lost_unrecorded_entries`, an expected failure.
