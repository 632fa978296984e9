# A move onto an abandoned move's data lost committed rounds

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The move completed with the abandoned snapshot's metadata and the new one's published version.
- **Cause:** Loading skipped each batch whose marker existed, and the marker did not name its snapshot.
- **Fix:** The marker holds the snapshot's digest, and another snapshot is refused before the activation. A server also
  refuses another deployment's data directory.
- **Cost:** None.
- **Test:** `tests/admin/test_move_chains.py::test_two_snapshots_are_never_mixed`
