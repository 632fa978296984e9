# A single server acknowledged updates into a deleted database

- **Found by:** a model tester of disk faults.
- **Symptom:** It stayed `healthy`, and the loss showed at the next start.
- **Cause:** The file was checked only at start-up.
- **Fix:** Twice a second the server compares the inodes of the database and its log. On a change it takes the write
  lock, writes the database again from the open files, and exits.
- **Rejected:** Exiting alone would destroy the only copy.
- **Cost:** None.
- **Test:** `tests/supervisor/test_deleted_database.py`.
