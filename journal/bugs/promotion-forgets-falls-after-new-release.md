# A new release of the challenger hid the falls that members had measured

- **Found by:** a model tester of the clients, on a real server.
- **Symptom:** Ten of 60 members measured a clear fall. The challenger then had a new release, which 32 others compared. `models promote` succeeded, and the worst 10% went from 73 to 62.
- **Cause:** Only the comparisons of the two current releases counted, although each member's latest one stays stored.
- **Fix:** `check_earlier_falls` refuses the promotion while over k members' latest comparisons are outdated and show a clear fall. They count for three release intervals of the challenger,
  as [a fall on a lost candidate](refused-candidate-wins-in-absence.md) delays three candidates.
- **Not chosen:** Counting them without a time limit. A challenger's first releases are worse for everybody, so members that have been absent since would prevent every promotion without `--force`.
- **Second fix:** A review found that a promotion despite such falls, forced or with up to k of them, listed nobody. It now lists those members.
- **Open:** A later promotion does not. Only each member's latest comparison is stored, so an old fall of one group looks like one that all members shared.
  Listing them all would make the loaders refuse the promoted model for every member that has been absent since the challenger's first releases.
- **Test:** `test_recent_falls_of_members_that_have_not_compared_again_prevent_a_promotion`, `test_promotion_lists_a_member_that_has_not_compared_since_its_fall`, whose second case is an expected failure.
