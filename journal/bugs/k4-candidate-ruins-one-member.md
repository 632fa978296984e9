# A candidate that ruined one member won as "no worse overall"

- **Found by:** a model tester of releases
- **Symptom:** One of five members fell from 90% to 20%. The candidate won, with a reason that its own report
  contradicted.
- **Cause:** Clipping raised the loss to the next member's gain, and the reason described the clipped gains.
- **Fix:** A clear loss that outweighs all gains delays a release by up to three candidates. The reason is built from
  the unclipped mean and worst 10%, and says when losses were clipped.
- **Rejected:** A veto: the two kinds of member send the same reports, so one liar could stop all releases.
- **Cost:** A liar can make the same claim. One that keeps claiming it delays one release by three candidates, and liars
  that take turns delay each release by that much. The fourth candidate still wins over an honest member. The test of
  liars, which required an immediate win, now requires exactly this delay.
- **Test:** `tests/aggregation/test_release_decisions.py`,
  `test_clear_loss_of_one_member_delays_a_release_whose_reason_states_it` and
  `test_reason_agrees_with_the_unclipped_scores`.
