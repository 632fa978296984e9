# Replacing every machine reverted `[rounds]`, and deleted versions

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `retained_versions`, raised on every machine, fell back to the value of `init` with the third
  replacement.
- **Cause:** `cluster replace` handed out the operator's stale copy of `layerfair.toml`.
- **Fix:** It writes the running deployment's configured values into the new file. `GET /v1/admin/settings` lists them.
- **Cost:** An edit of `[rounds]` in the operator's copy alone is overwritten. If the deployment does not answer, the
  file keeps its values, and the command says so.
- **Test:** `tests/cluster/test_replacement_commands.py::test_replacement_gets_the_settings_of_the_running_machines`
