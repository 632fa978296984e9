# A read-only kit that became writable abandoned its state

- **Found by:** a model tester of the member's client.
- **How it showed:** The next run started with untrained local tensors.
- **Cause:** The directory was chosen by the current permissions alone, and by the first certificate of `ca.pem`.
- **Fix:** A writable kit without state uses the user's state directory if that has some, and any certificate that has
  state is preferred. `~` in `state_directory` is also expanded. Still open, with an expected failure: a kit that
  becomes read-only starts anew, with a warning. A copy of its state would go stale while another process writes the
  original.
- **Cost:** None.
- **Test:** `tests/client/test_client_state_faults.py`.
