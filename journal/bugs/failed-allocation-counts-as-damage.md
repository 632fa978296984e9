# A failed allocation counted as damage if the volume had free bytes

- **Found by:** a model tester of the core, as a lead about disk quotas. A model developer reproduced it with a full file system under
  `metadata/etcd`. A real quota is untested, since the kernel of the tests mounted no file system with one.
- **Symptom:** etcd had no space to repair a torn write. After three exits, the server discarded its intact files and rejoined.
- **Cause:** "failed to repair WAL" was ignored only if the data directory's volume had under 128 MiB free.
- **Fix:** After such an exit, the supervisor also tries to allocate 128 MiB in etcd's directory. `ENOSPC` and `EDQUOT` mean a full disk.
- **Cost:** That temporary allocation.
- **Test:** `tests/supervisor/test_restored_and_full_disks.py`, `test_failed_allocation_despite_free_bytes_is_no_damage`.
