# A rehearsal took an old address after the moved directory was renamed

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After `mv moved production`, a restore from the old directory to its address was accepted, and acknowledged an absent member's update.
- **Cause:** [The check](rehearsal-captures-members.md) found the later servers only through the link to their directory.
- **Fix:** It also probes every other announced URL.
- **Cost:** A restore to an announced address waits up to 10 s more if an earlier machine does not answer, and is refused while a move's old server still forwards.
- **Test:** `tests/admin/test_restore_records.py::test_rehearsal_is_refused_at_the_old_address_after_the_moved_directory_is_renamed`
