# A killed `etcd --version` stops the server

- **Found by:** `test_status_is_true_during_a_partition_and_disk_faults`, which kills etcd repeatedly, in one full run
  of the tests.
- **Symptom:** The server exits with "etcd_executable ... printed '' instead of its version". A lack of memory, or
  `pkill etcd`, can do the same.
- **Cause:** The supervisor runs `etcd --version` before each start of etcd. A killed process prints nothing, and that,
  like a failure to create the process, was a `ConfigurationError`, which ends the server.
- **Fix:** Both are now an `OSError`, which the supervisor logs and retries like any other failed start. The start-up
  check still refuses them.
- **Second fix:** A review found that Go's runtime exits with status 2 and "fatal error: ..." when it lacks memory, as under `ulimit -v`,
  and that a wrapper script exits with 137 for a killed child. Both still ended the server, and are now retried.
- **Wrong guess:** The log shows "reported damaged files" just before, since etcd 3.5 calls its log unrepairable on a
  full disk. The supervisor does not count that report while the disk is full.
- **Test:** `test_server_survives_a_killed_version_query` in `tests/supervisor/test_etcd_versions.py`, which failed
  before the fix.
