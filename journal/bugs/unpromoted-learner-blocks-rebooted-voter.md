# A learner without a vote blocked a rebooted voter

- **Found by:** a model tester of [the fix that added the promotion intent](promoted-learner-bypasses-ranking.md).
- **Symptom:** One of three servers rejoined. A follower stopped just before the promotion, and rebooted with an intact disk. No quorum formed
  until `--confirm-disk`.
- **Cause:** The learner saved its intent although no quorum existed. The follower then counted it as a voter, and waited for it and the leader.
- **Fix:** The learner commits a barrier before it saves the intent.
- **Second fix,** for a voter that is lost between that barrier and a successful promotion, and then reboots with a log that is behind. Without a quorum for 15 s, the
  running servers restart etcd, which shows the ends of their logs, and the learner [withdraws](reboot-waits-for-unstartable-peer.md). That is safe even if it was promoted:
  [the enumeration](../start-decisions.md) now has that state.
- **Wrong guess:** That a member without a quorum has no leader. A learner starts no election, and so keeps reporting its last leader.
- **Rejected:** Asking the running members whether it is still a learner. They may hold a committed promotion that they have not applied, and
  a reverted voter could then elect a leader. Removing the intent brings back a lost update.
- **Cost:** One more Raft entry for each attempt.
- **Test:** `tests/supervisor/test_disk_proofs_at_start.py::test_reboot_of_a_voter_before_a_promotion_needs_no_operator`.
  Its learner refuses to record entries, since a hedged request could otherwise prove the voter's log complete.
