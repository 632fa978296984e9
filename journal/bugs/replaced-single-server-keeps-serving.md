# After `cluster replace` of a single server, both machines served

- **Found by:** a model tester of the operator's tools, from reading.
- **Symptom:** The command advised copying the data directory. The old and the new machine then both answered members.
- **Cause:** Only peers retire a replaced machine, and a single server has none.
- **Fix:** The command refuses another address while the only server answers. Nothing can stop an operator from starting the old
  machine again later, as [after a restore](old-servers-accept-kits-after-restore.md).
- **Cost:** The server must be stopped before the command. A move needs no downtime.
- **Test:** `tests/cluster/test_replacement_commands.py::test_single_server_that_runs_gets_no_replacement_at_another_address`
- **Changed test:** `test_cancelled_replacement_leaves_the_running_machine_in_every_file[1]` made the refused request. It now stops the server
  for that command, and has the same assertions.
