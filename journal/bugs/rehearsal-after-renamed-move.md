# A rehearsal took an old address after the moved directory was renamed

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After `mv moved production`, a restore from the old directory to its address was accepted, and acknowledged an absent member's update.
- **Cause:** [The check](rehearsal-captures-members.md) found the later servers only through the link to their directory.
- **Fix:** It also probes every other announced URL.
- **Cost:** A restore to an announced address waits up to 10 s more if an earlier machine does not answer, and is refused while a move's old server still forwards.
- **Replaced in 0.5:** [A rehearsal has its own authority and kits](../superseded-servers.md), so it needs no such handling.
- **Test:** `tests/admin/test_superseded_servers.py::test_rehearsal_shares_nothing_with_its_source`
