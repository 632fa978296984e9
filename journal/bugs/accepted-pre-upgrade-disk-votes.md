# `--accept-rollback` on one server let an old disk vote, and committed rounds were lost

- **Found by:** a model tester of the fixes.
- **Symptom:** Servers 1 and 3 were upgraded and reached version 5. Server-1's data directory from before the upgrade was copied
  back and accepted. With server-2 it served version 1.
- **Cause:** The command deleted the evidence, so the disk looked like any other. A record of an earlier release then counted as
  proven by its change time. Reading the code showed three more ways: a copy from before etcd's first start counted as proven,
  the waiting server recommended `--confirm-disk`, which then succeeded, and so it did after a second restore of the same copy.
- **Fix:** The command keeps the evidence, and marks the record until its first quorum. Such a disk is never proven or confirmed.
  It starts once all servers are present, or a majority of accepted disks. A disk without evidence is left unchanged, so running
  the command on a lagging server does not complete that majority. The change time
  [no longer proves anything](pre-upgrade-disk-votes.md).
- **Cost:** If a server is lost for good, and fewer than a majority of the restored disks have evidence, only a backup helps.
- **Not fixable:** `--confirm-disk` on a machine that was reverted as a whole and rebooted. The evidence is on absent servers.
  [The failure model](../../docs/guarantees.md#reverted-machines) excludes it.
- **Test:** `tests/supervisor/test_disk_evidence.py`, `test_copy_from_before_the_upgrade_does_not_vote`, and
  `tests/supervisor/test_restored_and_full_disks.py`, `test_accepted_disk_is_never_proven_or_confirmed`.
