# Late evaluations were lost from the last known scores, or overrode newer ones

- **Found by:** a seeded comparison of all published scores with a naive reference that was written from the manual, and
  independently a model tester that recorded and checked histories.
- **Symptom:** `all_members` lacked a member, or had its older score. The member had evaluated an old version late, and a newer
  one with other scores: only a loss, rows of one class, or a failure. The same happened after a rollback to a discarded or archived version,
  and in the report of a withdrawn candidate. A failed member was not listed as behind if the mean was 0.
- **Cause:** A commit saw late evaluations only through each member's latest one, and merged that by the version of the accuracy.
- **Fix:** A commitment counts the evaluations of its 48 latest ancestors. The next commit applies all evaluations again in
  order, from the oldest ancestor whose count has changed. A restore applies all of them, from the archive if need be.
  Withdrawn candidates get the same scores.
- **Rejected:** Reading every open version at each commit, which is 200,000 keys with 5,000 members.
- **Cost:** Per commit and per member list, 48 counts and a second read, of as many versions as the latest member is late.
  A restore reads up to 48 rounds.
  Of versions over 48 rounds old, which accept evaluations only with a `max_staleness` of 40 or more, only each member's latest late evaluation counts.
- **Test:** `tests/releases/test_score_reference.py`, and `test_late_evaluation_counts_in_version_order_beside_newer_ones` and
  `test_failed_member_is_behind_when_the_mean_is_0` in `tests/rounds/test_last_known_scores.py`, and
  `test_late_evaluation_of_an_archived_ancestor_survives_a_rollback` in `tests/coordinator/test_rollback_reports.py`.
