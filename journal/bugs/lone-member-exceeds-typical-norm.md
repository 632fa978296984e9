# A member that is alone in a round moves a converged model by 91 typical norms (open)

- **Found by:** a model tester of aggregation.
- **How it showed:** After the norms of 100 members' updates had fallen from 1 to 0.001, one member's updates of norm 1,000
  gave steps of length 1.
- **Cause:** The typical norm is at least the live members' norm, up to the peak, so a lone member is its own reference.
- **Fix:** None. A member that joins a converged model needs these long steps, and sends the same
  updates when it attends alone.
- **Failed attempts:** Each ran on ten seeds from 7100 of `digits-40-join-300`, changed so that the late member is alone in every second
  round for 80 rounds. It scores 78 today.
  - Bounding a lone member by the mean over all known members passes the test, and the late member scores 0. The release's worst 10% change by
    -17.5 ± 0.7 points. With five members, they change by -0.6 ± 0.3.
  - Allowing that mean times the member's priority gives the late member -5.0 ± 3.9, and -37 on one seed. A false loss still gets 25 typical
    norms, and the late member's share of the mean shrinks as members are added.
  - Bounding only a member whose loss is within 20% of the median costs the late member nothing, but does not bound one that has or claims a higher loss.
- **Failed attempt: the peak only for new members.** A member got it for 100 rounds after its first report. An established member's longest step then fell from 1,000 median norms to 2,
  and a new member's stayed. But an established member that returns with data the model has not learned needs those steps too. With the late member of `digits-40-join-300` treated as established,
  the release's worst 10% changed by -21.9 ± 0.8 points (seeds 44000-44004). `demo-join-300` did not change.
- **`min_updates` is no remedy.** In the test's setting, where the other members repeat their updates, the longest step is 128 typical norms with one other member
  in the round, 261 with nine, and 182 with all 100. The member's norm sets the limit in any round, and more live updates allow up to three times that limit.
- **Considered, and not built:** long steps for a lone member only after it has attended a round with others. That would pass the test, but one such round would
  lift the limit, and an honest member that always attends alone would never learn.
- **Test:** `test_lone_member_moves_a_converged_model_by_the_typical_norm` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure.
