# One replacement retired every machine whose replacement was prepared

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Starting the new server-2 made the healthy server-3 exit for good, and committed versions were lost.
- **Cause:** `cluster replace` wrote the new generation into every server's directory, and a starting server spread all
  generations in its file.
- **Fix:** The command edits only the target's file. It takes other servers' generations from the running status, and
  removes unconfirmed ones that 0.3 wrote. A restore merges the addresses of all directories.
- **Rejected:** Refusing a second `cluster replace` would make a mistyped one permanent.
- **Cost:** The command reads the status, and waits `--timeout` (10 s) if there is none. Replacements that 0.3 prepared
  must be prepared again.
- **Test:**
  `tests/cluster/test_replacement_commands.py::test_only_a_started_replacement_retires_a_machine_and_wait_awaits_it` and
  `test_replacement_drops_the_unconfirmed_generations_that_0_3_wrote`
- **On the servers:** They report only generations that the cluster has committed. A replacement whose file lists
  another server's uncommitted generation waits and says so, since its rejoin could remove that server's etcd member.
  Test: `tests/supervisor/test_replacement_announcements.py`, `test_prepared_generation_retires_nobody`.
