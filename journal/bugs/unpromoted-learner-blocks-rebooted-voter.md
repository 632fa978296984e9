# A learner without a vote blocked a rebooted voter

Partly open. No data is lost.

- **Found by:** a model tester of [the fix that added the promotion intent](promoted-learner-bypasses-ranking.md).
- **Symptom:** One of three servers rejoined. A follower stopped just before the promotion, and rebooted with an intact disk. No quorum formed
  until `--confirm-disk`.
- **Cause:** The learner saved its intent although no quorum existed. The follower then counted it as a voter, and waited for it and the leader.
- **Fix:** The learner commits a barrier before it saves the intent.
- **Still open:** A voter that is lost between that barrier and a successful promotion, and then reboots, still waits. After a [clean stop](../clean-stops.md), it does not,
  nor if the learner has recorded a log entry, because the voter can then compare its log with both peers'.
- **Rejected:** Asking the running members whether it is still a learner. They may hold a committed promotion that they have not applied, and
  a reverted voter could then elect a leader. Removing the intent brings back a lost update.
- **Cost:** One more Raft entry for each attempt.
- **Test:** `tests/supervisor/test_disk_proofs_at_start.py::test_reboot_of_a_voter_before_a_promotion_needs_no_operator`. Its case
  `promote_member` is an expected failure. It passed by chance when a hedged request reached the learner, so its learner refuses to record entries.
