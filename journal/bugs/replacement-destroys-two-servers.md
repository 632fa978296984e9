# Replacing one of two servers stopped the deployment for good

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With two healthy servers, starting the directory that `cluster replace` had prepared made the old machine exit.
  The new one never joined, and only a backup could help. The command had printed a hint, but refused nothing.
- **Cause:** The new machine committed its generation while both old ones formed a quorum. It then needed a quorum of the
  remaining server, which is no majority of two.
- **Fix:** A machine with an empty disk exits before it commits anything, if the other servers are no majority. Its error names
  `cluster replace --cancel` and `move prepare`.
- **Rejected:** A refusal by the command alone misses directories that 0.3.0 prepared, and forbids moving a disk to a new machine.
- **Cost:** None.
- **Test:** `tests/supervisor/test_replacement_announcements.py::test_empty_machine_does_not_retire_one_of_two_servers`
