# `local-cluster` could hang on SIGTERM

- **Symptom:** The command never exited.
- **Cause:** Its handler raised `SystemExit`. Inside `Popen.poll`, that leaked a lock for which `Popen.wait` then waited.
- **Fix:** The handlers of `local-cluster`, `demo`, `verify` and the round benchmark only set a flag, which their loops read.
- **Cost:** The demo finishes its current round before it stops.
- **Test:** `tests/cluster/test_local_cluster_command.py::test_signal_inside_a_poll_of_a_server_stops_the_command`
