# A new copy of a read-only kit replaced the trained local tensors with old ones

- **Found by:** a model tester of the fix for [kit-permissions-switch-state](kit-permissions-switch-state.md).
- **Symptom:** After a second `cp -r` of a kit that had once been used, the local tensors had one of seven trainings.
- **Cause:** The import took the file with the later modification time, which a copy renews.
- **Fix:** Content that has been imported is not imported again. The directory whose loop reached the later version wins, and modification
  times decide only between equal versions.
- **Cost:** A changed file is hashed once.
- **Test:** `tests/client/test_client_state_faults.py::test_a_new_copy_of_a_kit_keeps_later_tensors`
