# A single server without its revision file served an old database

- **Symptom:** After `metadata-revision-v1.json` was deleted, as the docs of 0.4.0 advised, the server used version numbers again.
- **Cause:** A missing or damaged file counted as revision 0, because its creation was not durable.
- **Fix:** The file is created durably before the database, or before its upgrade to format 5. A server refuses to start without it, and `--accept-rollback` seals that database.
- **Cost:** An intact database that has lost only this file also needs a backup and a restore. That loses no write.
- **Not solvable:** A snapshot that includes the file is the same bytes as a server that stopped at that time. It is in the failure model.
- **Test:** `test_single_server_refuses_an_old_database_without_its_revision_file` in `tests/supervisor/test_restored_and_full_disks.py`.
