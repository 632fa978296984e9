# A restore revived a credential after an interrupted rotation

- **Found by:** a model tester of the operator's tools, from reading.
- **Symptom:** The servers applied `member rotate` or `cluster rotate-admin`, and the reply was lost. After a restore, the old credential was valid again.
- **Cause:** Unlike a revocation, a rotation recorded the old hash only after the reply.
- **Fix:** Both record it before the request.
- **Cost:** If an interrupted rotation is not repeated, a restore revokes that member and names it. `member add` enrolls it again.
- **Test:** `tests/admin/test_restore_records.py::test_interrupted_rotations_survive_a_restore`
