# A rebooted disk that had lost its last second voted

- **Found by:** a model tester of [the fix](disk-reverted-within-a-record-votes.md) for such a disk without a reboot.
- **Symptom:** Two of three servers acknowledged an update and lost power, after which one disk was 0.2 s old. All three were started. That
  server and the lagging one elected a leader, and answered 404 for the update.
- **Cause:** A reboot erases the recorded log index. An unproven disk started once all servers were present, or after 6 s, but a present
  server need not take part in the election.
- **Fix:** Reports include the end of the Raft log. Unproven disks only complete a bare majority, in the order of their logs, so that the
  election needs the vote of the latest log. The rest start after that majority has committed a barrier.
- **Failed attempt:** At first a disk counted as proven once its etcd started. The same tester then confirmed the intact third disk,
  which gave the old one another partner. A disk now stays unproven until its first quorum, and a confirmed one waits for that.
- **Cost:** After a reboot, if a server of that majority cannot run etcd or reach the others, the rest need `--confirm-disk`,
  [unless they have the latest log too](reboot-waits-for-unstartable-peer.md).
- **Also found:** A full `/dev/shm` silently made each restart look like a reboot. The status [now shows that](unwritable-shared-memory-not-named.md).
- **Test:** `tests/supervisor/test_disk_proofs_at_start.py`, `test_rebooted_disk_without_its_last_write_elects_no_leader` and
  `test_confirmed_disk_gives_an_unproven_one_no_quorum`.
