# An upgraded member with `state_directory="~/state"` lost its local tensors

- **Found by:** a model tester of the client's fixes.
- **Symptom:** After the upgrade, the loop started from the module's own values.
- **Cause:** 0.3.0 wrote to `./~/state`, and the client had begun to expand `~`.
- **Fix:** If the unexpanded path has this member's state, it stays in use.
- **Cost:** Such a member still depends on its working directory, until it moves the state.
- **Test:** `tests/client/test_client_state_faults.py::test_state_in_a_directory_named_tilde_is_kept`
