# A single server that started on a full disk exited

- **Found by:** a model tester of the core.
- **Symptom:** It exited with "disk I/O error", and stayed down after space was freed. Servers of a cluster wait.
- **Cause:** SQLite could not create its shared-memory file, and only the first opening of the database had no retry.
- **Fix:** The server retries I/O errors there, and logs that the disk may be full. A damaged file still ends it. The test also
  showed that HTTP workers failed for ever if `scratch/` could not be created at the start, so they now create it.
- **Cost:** None.
- **Test:** `tests/storage/test_disk_space.py::test_single_server_that_starts_on_a_full_disk_waits_for_space`
