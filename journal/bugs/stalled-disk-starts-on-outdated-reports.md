# A server with a stalled disk started etcd on outdated reports

- **Found by:** a model tester of the fixes for rebooted disks, as a lead. A model developer reproduced it.
- **Symptom:** After a power loss, one of three servers fetched its peers' reports, and its disk stalled. The other two acknowledged an
  update and lost power, and one was reverted by under a second. The stalled server then started etcd, the two elected a leader, and the
  update was 404.
- **Cause:** The decision used reports from before the stall. And between its decision and etcd's start, a server reported that it was waiting.
- **Fix:** An unproven or confirmed disk announces its start in its report, and decides again on reports that it requests after that. Peers
  count an announced start as a running member. Of two servers that start, at least one thus sees the other.
- **Rejected:** A maximum age for reports. It depends on a clock, and a stall can also follow the decision.
- **Cost:** One more exchange of reports and 0.1 s after a reboot, and one more field in the report.
- **Test:** `tests/supervisor/test_disk_proofs_at_start.py::test_disk_that_stalls_around_its_decision_elects_no_reverted_one`
