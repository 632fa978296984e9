# A confirmed disk elected a leader with an unproven voter that had been paused

- **Found by:** a model tester of [the fix for rebooted disks](rebooted-disk-without-last-second-votes.md).
- **Symptom:** After a power loss, a disk that lacked its last write started etcd to complete a bare majority, and was paused before the
  election. The operator truthfully confirmed the lagging third disk. The first server resumed, the two elected a leader, and an
  acknowledged update was 404.
- **Cause:** A confirmed disk waited only for the unproven voters that answered.
- **Fix:** A waiting server stores an empty file for each peer that it sees with an unproven disk (`supervisor/unproven_peers.py`), and an
  unproven disk starts only once each waiting peer has seen it. A confirmed disk does not start while such a peer is absent, until the
  operator deletes that file. With all servers present, one with the latest log starts, since two confirmed disks otherwise both wait.
- **Rejected:** Waiting only if a present peer has a later log. That peer can be confirmed too, and need not take part in the election.
- **Cost:** If a rebooted server appears and is lost before any quorum, `--confirm-disk` needs a second step. So does stopping an unproven voter.
- **Later:** The file [could fail to be stored](unproven-peer-marker-not-stored.md).
- **Test:** `tests/supervisor/test_disk_proofs_at_start.py`, `test_confirmed_disk_waits_for_an_absent_unproven_voter`.
