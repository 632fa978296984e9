# A server that could not write to `/dev/shm` was `healthy`

- **Found by:** model testers of the disk proofs. A model developer found the outdated copy while fixing it.
- **Symptom:** With a full `/dev/shm`, the status showed no problem, although the next restart could need `--confirm-disk`. With a read-only
  one, the server and `--check` printed only `[Errno 30]` and the name of a temporary file. If it became read-only later, the supervisor
  still reported each write as recorded.
- **Cause:** A failed write of the position's copy was only logged. That is safe if the copy is then deleted, since the disk is unproven
  without it. On a read-only file system the outdated copy stays, and would prove a reverted disk.
- **Fix:** The problem `maintenance_failing` names the directory and the error, until a write succeeds. A supervisor whose outdated copy
  remains refuses to record. The start-up checks allocate shared memory, and say what to mount.
- **Cost:** `cluster wait` waits while a `/dev/shm` is full. Requests get 503 if fewer than f + 1 servers can update or delete their copy.
- **Tests:** `tests/server/test_named_causes.py`, and `test_supervisor_with_an_outdated_read_only_copy_does_not_count` in
  `tests/supervisor/test_recorded_log_index.py`.
