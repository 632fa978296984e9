# A long `TMPDIR` stopped the server

- **Symptom:** With a `TMPDIR` of over 75 bytes, the server exited with "AF_UNIX path too long".
- **Cause:** The fork server's socket is in the temporary directory, and a socket's path has at most 107 bytes. The only other named
  Unix sockets, which announce SQLite commits, have abstract addresses of a fixed length.
- **Fix:** Such a server keeps the socket in `/dev/shm`.
- **Rejected:** An abstract address has no permissions, so any local user could make the fork server run code.
- **Test:** `tests/processes/test_temporary_directories.py::test_server_starts_with_a_long_temporary_directory`
