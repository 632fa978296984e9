# A read-only kit that became writable abandoned its state

- **Found by:** a model tester of the member's client.
- **How it showed:** The next run started with untrained local tensors.
- **Cause:** The directory was chosen by the current permissions alone.
- **Fix:** A writable kit without state uses the user's state directory if that has some. A kit that becomes read-only
  still starts anew, with a warning: a copy would go stale while another process writes the original. `~` in
  `state_directory` is also expanded.
- **Cost:** None.
- **Test:** `tests/client/test_client_state_faults.py`.
