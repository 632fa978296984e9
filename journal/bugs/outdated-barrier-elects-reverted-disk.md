# A rebooted server started on an outdated barrier, and could elect a reverted disk

- **Found by:** the [enumeration of start decisions](../start-decisions.md).
- **Symptom:** C, rebooted and behind, saw A and B commit a barrier, and was delayed. A and B acknowledged a write and lost power, and A was reverted.
  A started, since C still reported that it waited. C then started on its barrier, and the two had a majority without the write.
- **Cause:** A start that depended on reports was announced first, but one that depended on a barrier was not. A barrier also stayed valid
  after the server had withdrawn its announcement.
- **Fix:** A barrier counts only if it was requested after the announcement, and only while that lasts.
- **Rejected, not built:** Announcing before every attempt. A server that reaches no quorum would then keep confirmed disks waiting.
- **Cost:** One more poll and barrier after a reboot, which adds a delay of 0.1 s and their requests.
- **Test:** `tests/supervisor/test_disk_proofs_at_start.py`, `test_disk_with_an_outdated_barrier_elects_no_reverted_one`.
