# A power loss after `member add` left kits with empty files

- **Found by:** a model tester of disk faults.
- **Symptom:** On btrfs, `kit.json` and `ca.pem` had 0 bytes, and the member was enrolled.
- **Cause:** Only the kit's directory and its credential were synced.
- **Fix:** Each file is written durably, `kit.json` last, before the pending credential is deleted. `credential add` and
  the kits that `move finish` adds use the same code.
- **Cost:** About six more syncs for each new kit.
- **Test:** `tests/admin/test_overlapping_commands.py::test_new_kit_is_durable_before_its_pending_credential_is_deleted`
