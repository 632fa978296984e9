# A service's memory limit was ignored

- **Found by:** a tester of the dependencies, by reading the code.
- **Symptom:** With systemd's `MemoryMax=`, a server reported the machine's memory, so `models add` could admit a model that does not fit.
- **Cause:** Only the root of `/sys/fs/cgroup` was read, which is a container's group but not a service's.
- **Fix:** The limits of the process's own groups and their ancestors apply, as for CPUs.
- **Test:** `test_limit_of_a_service_or_a_container_applies`, on a copy of the files' layout. It was not run under systemd.
