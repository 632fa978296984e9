# A reverted disk ignored the entries of an unverified voter

- **Found by:** a model tester of the fixes for rebooted disks, as a lead. A model developer reproduced it.
- **Symptom:** Two servers had a quorum, but a blocked `etcd_client_port` kept their databases unverified. One was reverted and rebooted,
  and elected a leader with the lagging third. No acknowledged write was lost, but the intact server
  [could not follow](intact-server-cannot-follow-reverted-leader.md), and answered 503.
- **Cause:** An unverified voter whose etcd did not answer was assumed to have had no quorum, and so no later entries.
- **Fix:** Its supervisor reports whether etcd has answered a read since its start.
- **Cost:** A rebooted server waits for that port, as it does for a verified voter's. One more field in the report.
- **Test:** `tests/supervisor/test_disk_proofs_at_start.py::test_rebooted_disk_waits_for_an_unverified_voter_with_a_blocked_port`
