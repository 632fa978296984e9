# One flipped bit in a temporary file made a move destroy a committed version

- **Found by:** a model tester of the core.
- **Symptom:** A bit flipped in a new server's `scratch/` during `move finish`. The move succeeded, and no server could read that version.
- **Cause:** The receiving server encoded the file with fresh checksums. The command's own spool file was not protected either.
- **Fix:** The command sends the digest that it computed while downloading. The server compares it, and then checks each batch again as it
  reads it, because a later attempt does not replace a complete shard. A restore loads its objects in the same way.
- **Cost:** One more read and hash of each object.
- **Test:** `tests/admin/test_move_chains.py::test_object_that_changed_on_a_disk_is_not_loaded`, which damages the command's file.
  The tester's script damages the server's.
