# Damage to a saved update's values was not detected

- **Found by:** a model tester of the member's client.
- **How it showed:** An update with a flipped bit was acknowledged, and one with a NaN stopped every run without naming
  the file.
- **Cause:** The files of the state directory had no checksum.
- **Fix:** Saved updates, kept versions and candidates' local tensors have a checksum of the whole file in their
  metadata. Older files open without one, and an older update is checked for NaN. The loop discards a damaged update and
  trains again. It no longer reads kept versions, so a damaged one cannot stop it.
- **Cost:** One hash per write and read.
- **Test:** `tests/client/test_client_state_faults.py`.
