# A reverted disk elected a leader with a lagging member that already ran

- **Found by:** a model tester of the fixes for rebooted disks.
- **Symptom:** After a power loss, one of three servers started etcd and was cut off before any election. The other two acknowledged an
  update and lost power, and one of them was reverted by under a second. It and the lagging server elected a leader, and the update was lost.
- **Cause:** Unproven disks start only to complete a bare majority with the latest log. That count assumed that every unproven peer with an
  earlier log was waiting, although one still ran from its earlier start.
- **Fix:** Each running voter counts toward that majority.
- **Cost:** None measured. A rebooted server that lacks the latest log waits for one more election in that case.
- **Test:** `tests/supervisor/test_disk_proofs_at_start.py::test_reverted_disk_elects_no_leader_with_a_running_unproven_one`
