# Two Gram passes could overlap after a failed close

- **Found by:** a review of the precomputation. It was shown with a `Precomputer` object, not on server processes.
- **How it showed:** After three closes had conflicts during one final pass and the round stayed open, another pass started. The two shared the coordinator's record
  of the matrices, so the servers would have refused one of them, or the round's first attempt.
- **Cause:** Each close replaced the reference to the final pass's task, and the check for a running pass read only that reference.
- **Fix:** No pass starts while any is running.
- **Cost:** None.
- **Test:** `tests/coordinator/test_precomputation.py`.
