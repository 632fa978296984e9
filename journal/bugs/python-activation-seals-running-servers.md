# Activating a restore from Python sealed the running deployment

- **Cause:** The check for running old servers was a callback that only `cluster activate` passed. No command reached the activation of a restore without it, but the
  documented `LocalCluster.open(directory, is_new=True)` and `activate_cluster` did.
- **Fix:** `Activator` runs the check itself, unless it gets `seals_running=True`.
- **Test:** `test_activation_of_a_restore_is_refused_once_the_old_deployment_runs_again` in `tests/admin/test_superseded_servers.py`.
