# A read-only kit that became writable abandoned its state

- **Found by:** a model tester of the member's client.
- **How it showed:** The next run started with untrained local tensors.
- **Cause:** The directory was chosen by the current permissions alone, and by the first certificate of `ca.pem`.
- **Fix:** A writable kit without state uses the user's state directory if that has some, and any certificate that has
  state is preferred. `~` in `state_directory` is also expanded.
  For a kit that becomes read-only, or writable again, each start imports the files that changed in the other directory (`client/state_import.py`).
  Marks take the higher number, and other files the later modification time.
- **Failed or rejected:** A single copy would go stale while another process writes the original. Refusing would stop members that tried
  a kit before they mounted it read-only.
- **Cost:** A second copy of the state, without the held models.
- **Test:** `tests/client/test_client_state_faults.py`.
