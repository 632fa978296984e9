# A member that had just been promoted elected a reverted disk

- **Found by:** a model tester of the fixes for rebooted disks, as a lead. A model developer reproduced it.
- **Symptom:** A rejoining server lost power just after its promotion. The other two acknowledged an update and lost power, and one was
  reverted by under a second. It and the first server elected a leader, and the update was 404.
- **Cause:** The record still described a learner. Such a disk was neither ranked nor counted among the unproven disks that may start.
  The same held for a disk that was reverted to before its promotion.
- **Fix:** A learner advances its position before it requests the promotion, and from then on ranks as a voter. Before that, it ranks last.
- **Rejected:** Ranking every learner as a voter. After a reboot during a rejoin, it could displace a voter that the quorum needs.
- **Cost:** One write before each request. A voter that reboots between that write and the promotion
  [can need `--confirm-disk`](unpromoted-learner-blocks-rebooted-voter.md).
- **Tests:** `tests/supervisor/test_disk_proofs_at_start.py`: `test_disk_that_was_just_promoted_elects_no_reverted_one`,
  `test_disk_that_is_reverted_to_before_its_promotion_waits`, and the control `test_reboot_of_all_servers_during_a_rejoin_needs_no_operator`.
