# After a cleanup of temporary files, no worker could be restarted

**Found by** a model tester of the aggregation, who deleted the server's `pymp-*` directory and then killed a worker.

**Cause.** That directory holds the fork server's socket. The fork server was alive but unreachable, and was retried for ever.
Large Gram matrices were passed to workers through a second socket there.

**Fix.** A start that finds no socket recreates the directory, and replaces the fork server. The server exits if another user
has created that directory. Workers open Gram matrices through `/proc`, which needs no socket. Abstract sockets were rejected:
any local user could run code through them.

**Cost.** The first restart after a cleanup waits for a new fork server.

**Test.** `tests/processes/test_temporary_directories.py::test_workers_restart_after_a_cleanup_of_temporary_files`
