# Members chose the outputs that a stand-in preserved

- **How it showed:** Six false references of 40 cost an absent group 38 to 48 points, and one set the model's outputs on inputs that nobody else had.
- **Cause:** A reference held outputs that its member claimed for a release.
- **Fix:** [The worker computes them](../stand-in-targets.md), and extreme inputs no longer set the limit on the other members' gradients.
- **Tests:** `test_no_reference_moves_the_model_away_from_the_release`, `test_majority_with_extreme_inputs_does_not_displace_the_others`,
  and `check_targets` in `tests/stand_ins/test_stand_in_rounds.py`.
