# A server that started on a full disk deleted its index and exited

**Found by.** A model tester of disk faults.

**How it showed.** It logged that the intact index was corrupt, deleted it, and exited with a traceback.

**Cause.** SQLite cannot extend its shared-memory file on a full disk, and that error was taken for corruption.

**Fix.** Start-up deletes no index and survives any error of it. Errors that say nothing about the content are only
retried. The directory of partial shards is emptied instead of recreated, and the disk probe creates the scratch
directories if start-up could not.

**Cost.** None.

**Test.** `tests/archive/test_damaged_index.py::test_server_starts_on_a_full_disk_and_keeps_its_index`.
