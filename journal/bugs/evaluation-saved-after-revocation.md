# A stalled evaluation was saved after its member's revocation

- **Found by:** a model tester of the core, by reading.
- **Symptom:** An evaluation whose commit was delayed could follow a revocation, and so an erasure.
- **Cause:** Its transaction did not compare the credential that it had read.
- **Fix:** Evaluations of versions and of candidates compare it.
- **Test:** `test_evaluation_is_not_saved_after_a_revocation`.
