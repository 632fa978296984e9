# A cancelled replacement decided certificates, kits and restores

- **Found by:** a model tester of the fixes to the operator's tools.
- **Symptom:** After the replacement's record was deleted, as documented, a renewal issued the certificate for the
  unused host.
- **Cause:** Deleting the record undid neither the server's directory nor the kits' URLs.
- **Fix:** `cluster replace --cancel` restores both from the status. The cancelled generation is not used again.
- **Cost:** It needs running servers of 0.4. A copy of the cancelled directory that starts still retires the machine.
- **Test:** `tests/supervisor/test_prepared_replacements.py`,
  `test_cancelled_replacement_leaves_the_running_machine_in_every_file`.
