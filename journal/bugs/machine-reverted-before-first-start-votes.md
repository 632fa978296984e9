# A machine that was reverted to before its first start voted

- **Found by:** a model tester of the core, as three leads from reading.
- **Symptom:** A server that joined late acknowledged a write with a second one, and was reverted to its provisioned state. It then formed
  a majority with the third, which had never seen it, and the write was lost. Two smaller faults could make a server wait needlessly.
- **Cause:** A directory with `first-start.marker` always counted as current. `position-v1.json` was never synced, so a power loss could
  undo its reset after `--accept-rollback`. And the copy in memory kept the log's preallocated size, which a starting etcd truncates.
- **Fix:** Once a peer has had a quorum, an unused disk is unproven, as after a reboot. At etcd's start, the server syncs that file, and
  records no size until its next position. The [recorded log index](disk-reverted-within-a-record-votes.md) covers that time.
- **Cost:** A server that starts for the first time while the others have run, and now lack a majority, needs `--confirm-disk`.
- **Test:** `tests/supervisor/test_disk_proofs_at_start.py`. The last two faults are shown on the files, without a power loss or a full disk.
