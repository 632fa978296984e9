# An announced start blocked a majority of confirmed disks

- **Found by:** a model tester of [the fix that added announcements](stalled-disk-starts-on-outdated-reports.md).
- **Symptom:** After a power loss of three servers, the former leader had one unreplicated entry. The operator confirmed the other two
  disks and started them. No quorum formed without a third confirmation. No data was lost.
- **Cause:** The unconfirmed disk announced its start while it still gave the proven majority 6 s to start without it. The announcement
  stopped that majority.
- **Fix:** A server announces its start only after its timeout. It still decides on reports that it requests after the announcement.
- **Cost:** The last exchange of reports follows the timeout instead of overlapping it.
- **Test:** `tests/supervisor/test_disk_proofs_at_start.py::test_waiting_disk_with_a_later_log_stops_no_confirmed_majority`
