# Parallel member commands failed after enrolling

- **Found by:** a model tester of access control.
- **Symptom:** One of eight parallel `member add` commands failed on `.roster.json.new`, and left its member without a
  kit.
- **Cause:** All writers of `roster.json` shared one temporary name, without a lock.
- **Fix:** The list is written under a lock that covers no request.
- **Cost:** None beyond that of `concurrent-rotate-admin-lockout.md`.
- **Test:** `tests/admin/test_overlapping_commands.py::test_parallel_commands_for_different_members_all_succeed`
