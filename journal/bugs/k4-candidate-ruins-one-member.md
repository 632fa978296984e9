# A candidate that ruined one member won as "no worse overall"

- **Found by:** a model tester of releases
- **Symptom:** One of five members fell from 90% to 20%. The candidate won, with a reason that its own report
  contradicted.
- **Cause:** Clipping raised the loss to the next member's gain, and the reason described the clipped gains.
- **Fix:** A clear loss that outweighs all gains delays a release by up to three candidates. The reason is built from
  the unclipped mean and worst 10%, and says when losses were clipped.
- **No rule keeps both promises:** A liar can send exactly the updates and evaluations of the ruined member, for example by holding
  such rows. The servers then decide alike in both cases. If they refuse the honest member's candidate n times, the liar delays a
  release by n. Release 0.3.0 had n = 0, and a veto would let one member stop all releases. With n = 3, a passing harm is never
  released, and an operator has 40 rounds to see the reason in `status` and choose `release_approval=manual`.
- **Rejected:** Ignoring a member whose score of the release differs from its earlier one. The earlier test of liars would pass
  unchanged, but only because its liars are inconsistent, and an honest member whose data has changed would lose its protection.
  A member that keeps its older release would satisfy both promises, but members would then deploy different releases.
- **Failed attempt:** Bound the liar's effect in points instead of candidates: refuse until the others' mean gain reaches 2 or 5 points.
  In replays with one liar, the last release's worst 10% then lose 2.1 ± 1.2 or 5.6 ± 1.2 points in `small` (4 seeds), and 2.0 ± 0.8 in `deep` (12).
  A larger gain would still ruin the member. In 80 honest runs of 14 tasks, this rule refused 4 of 1,864 candidates, and overruled nobody.
- **Cost:** A liar can make the same claim. One that keeps claiming it delays one release by three candidates, and liars
  that take turns delay each release by that much. The fourth candidate still wins over an honest member. The test of
  liars, which required an immediate win, now requires exactly this delay. Any other claim still delays nothing
  (`test_liars_delay_no_release_unless_a_clear_loss_outweighs_the_gains`).
- **The member and the operator are told:** A winner lists the members whose own evaluations clearly fell, also if the others' gains outweighed that, until they have regained it.
  The status, reports and model card show the list. `load_released_model` refuses a listed member unless it passes `allow_worse=True`, which breaks programs that expect every release to load.
  A false claim affects only the liar's own loader. The candidate itself still wins, so `test_candidate_that_ruins_one_member_never_wins` remains an expected failure.
  A model reviewer found four faults in the first version: small falls never added up; a fall that was repaired during an absence never ended, because only paired gains counted; a rollback ended every fall; and a promotion recorded none.
  Tests: `test_fall_that_was_repaired_during_an_absence_ends`, `test_only_a_version_from_before_a_fall_ends_it`, `test_promotion_names_a_member_for_which_the_challenger_is_clearly_worse`,
  `test_winner_names_a_harmed_member_until_its_score_is_regained`, `test_member_that_measured_a_clear_fall_loads_the_release_only_on_request`.
- **Test:** `tests/aggregation/test_release_decisions.py`,
  `test_clear_loss_of_one_member_delays_a_release_whose_reason_states_it` and
  `test_reason_agrees_with_the_unclipped_scores`.
