# A new server on an old server's data directory only forwarded

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `--check` said "valid", and the deployment tolerated no failure.
- **Cause:** Nothing tied a data directory, with its `moved-v1.json`, to a deployment.
- **Fix:** The [deployment ID](restore-accepts-old-data-directory.md): the server exits, and names the cause. A single
  server stores the ID before it creates its database.
- **Cost:** None.
- **Test:** `tests/supervisor/test_foreign_deployments.py`, `test_restored_server_refuses_the_old_data_directory` and
  `test_data_directory_is_bound_before_it_holds_a_version`.
