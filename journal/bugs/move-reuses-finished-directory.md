# `move prepare` took the directory of a finished move for its own

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A deployment was moved, lost, and restored elsewhere. To return, the operator repeated the first `move prepare`
  with another `--from`. It reported success without writing anything, so its directory described the lost deployment.
- **Cause:** To be repeatable, the command accepted any directory with the same server URLs. The restored audit log still had
  that move's activation, so the servers raised no error either.
- **Fix:** The directory must also name the source's deployment ID. One from 0.3.0, which has none, must belong to the move in
  progress. Any other is refused, because it already exists.
- **Cost:** None.
- **Test:** `tests/admin/test_move_chains.py::test_directory_of_a_finished_move_is_not_reused`
