# A server without a free inode forgot an unproven peer

- **Found by:** a model developer, as a limit of [this fix](confirmed-disk-elects-with-absent-unproven-voter.md).
- **Symptom:** A lagging server had no free inode when a reverted peer started etcd. That peer was cut off, and the operator truthfully
  confirmed the lagging disk. The two later elected a leader, and an acknowledged update was 404.
- **Cause:** The failure to create the marker was ignored, and the peer checked only that it had been seen.
- **Fix:** Without a free inode, the marker is a hard link. Reports list the markers that are durable, and an unproven disk whose log is
  behind starts only once each waiting peer lists it.
- **Cost:** If all servers reboot, and the disk of one stalls or refuses writes before it has stored its markers, a peer whose log is behind
  waits for that disk or for `--confirm-disk`. One more field in the report.
- **Tests:** `tests/supervisor/test_disk_proofs_at_start.py`: `test_unproven_peer_is_marked_without_a_free_inode` and
  `test_reverted_disk_waits_for_a_peer_that_cannot_mark_it`.
