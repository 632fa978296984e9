# A new release of the challenger hid the falls that members had measured

- **Found by:** a model tester of the clients, on a real server.
- **Symptom:** Ten of 60 members measured a clear fall. The challenger then had a new release, which 32 others compared. `models promote` succeeded, and the worst 10% went from 73 to 62.
- **Cause:** Only the comparisons of the two current releases counted, although each member's latest one stays stored.
- **Fix:** `check_earlier_falls` refuses the promotion while over k members' latest comparisons are outdated and show a clear fall. They count for three release intervals of the challenger,
  as [a fall on a lost candidate](refused-candidate-wins-in-absence.md) delays three candidates.
- **Not chosen:** Counting them without a time limit. A challenger's first releases are worse for everybody, so members that have been absent since would prevent every promotion without `--force`.
- **Second fix:** A review found that a promotion despite such falls, forced or with up to k of them, listed nobody. It now lists those members.
- **Third fix:** After three intervals, a promotion neither waited for such members nor listed them, because an old fall of one group looked like one that all members shared.
  Each comparison now also stores the version from which that member has had no clear fall. An old fall delays the promotion if half of the members that have compared again had none by then.
  The promotion and `models compare` list every member whose latest comparison shows a clear fall, as a release does after a lost candidate.
- **Cost:** A member that has been absent since a challenger's first releases is listed, although those were worse for everybody. Its loader refuses the promoted model until it evaluates a later winner, or passes `allow_worse=True`.
  Nothing shows that the challenger has become good for it, and it has not trained the challenger since. A group that fell and never returns needs `--force` or a revocation.
- **Tests:** `test_recent_falls_of_members_that_have_not_compared_again_prevent_a_promotion`, `test_promotion_lists_a_member_that_has_not_compared_since_its_fall`.
