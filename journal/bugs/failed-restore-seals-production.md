# A failing `backup restore --seal-running` left the running deployment sealed

- **Cause:** The seal's answer has the final access list, so the command sealed first, and then wrote the kits and copied the backup's objects.
  A full disk or an existing `credentials/` directory failed it after the irreversible step.
- **Fix:** It writes and syncs the whole staged deployment as if no old server had answered. An unsigned order, which seals nothing, finds servers from before 0.5.
  After the seal, it rewrites only the kits and the renumbered metadata, and renames the directory.
- **Remaining window:** The seal and the rename are on different machines, and cannot be atomic. An error between them names the sealed servers. They keep their data,
  and the same command completes the restore, with suspended members.
- **Test:** `test_restore_that_fails_leaves_the_running_servers_unsealed` and `test_restore_that_fails_after_the_seal_can_be_repeated` in `tests/admin/test_superseded_servers.py`.
