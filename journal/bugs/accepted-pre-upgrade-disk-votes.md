# `--accept-rollback` on one server lets a data directory from before the upgrade vote at once, and committed rounds are lost (open)

- **Found by:** a model tester of the fixes. No fix has been attempted, and it has no test yet.
- **Steps:** Stop three servers of 0.3.0, and copy server-1's `data`. Start servers 1 and 3 with 0.4.0, and commit up to version 5.
  Kill both, and copy `data` back. Server-1 waits and names `--accept-rollback`; run it there only. Start servers 1 and 2: they serve
  version 1 (2 of 2 runs). In the control (copy taken after the upgrade), server-1 waits for server-3, as designed.
- **Cause:** After `accept_disk_rollback` deletes the copies, `PositionCopies.is_proven` takes its branch for earlier releases:
  `record.deployment_id is None` and a change time after boot, which copying back (or saving the fault) has just set.
- **Suggested fix (untested):** Let `accept_disk_rollback` mark the record as unproven, such as by writing its `deployment_id`.
