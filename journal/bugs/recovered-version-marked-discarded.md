# After an undone rollback, its target was still shown as discarded

- **Found by:** a model tester of the clients.
- **Symptom:** After rollbacks to versions 1 and 3, the dashboard said "Training has discarded version 3", although training continued from it.
- **Cause:** The status listed every version that had ever been discarded. `model list` and `load_best_model` read the same field.
- **Fix:** `discarded_versions` in the status omits the ancestors of the latest version. The stored ranges are unchanged, so updates that are based on
  such a version stay refused.
- **Cost:** None. At first it [covered only the last 100 restores](recovered-version-discarded-after-100-restores.md).
- **Test:** `tests/dashboard/test_dashboard_release_state.py::test_version_that_a_second_rollback_recovers_is_not_discarded` and
  `tests/rounds/test_recovered_versions.py`.
