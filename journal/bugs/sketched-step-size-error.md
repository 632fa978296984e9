# With sketches, the step's length was off by up to 1.6%

- **Found by:** a model tester of aggregation.
- **How it showed:** With 64 updates of 131,072 values, the lengths of sketched and exact steps differed by up to 1.6% in six
  rounds, where the manual gave about 0.2%.
- **Cause:** The alignment, which sets the step size, and the momentum's norm come from the sketched matrix. The exact
  passes correct only each layer's direction.
- **Fix:** The passes already measure the exact product of the mean update and the previous direction. Each layer returns
  its difference from the sketched product, and their sum corrects the alignment.
  In ten runs of twelve rounds, the largest error falls from 4.5% to 0.08% with independent updates, and from 1.0% to 0.8% with correlated ones.
- **Late updates:** In another ten runs of twelve rounds, the largest error is 1.9% with correlated updates, and 7.2% with independent ones of which 90% are
  late, where it accumulates in the step size.
  The first pass now also measures the punctual updates' mean, which is what the alignment uses. That costs one more sum in a round with late updates.
  In four runs of ten rounds with 90% late updates, the largest errors fell from 2.5%, 0.5%, 3.0% and 2.7% to 0.15%, 0.04%, 0.04% and 0.15%.
- **Correlated updates:** The mean's sketched length still entered the alignment. The same pass has its exact square, so each layer returns that error too.
  In 18 runs of eight or twelve rounds, 17 of them on unused seeds, the largest error falls from 0.85% to 0.17%. The momentum's norm still comes from the sketch.
  The first version took the late updates' mean in a layer that no punctual update changed, and was then off by 38%. Such a layer now returns no correction.
- **Cost:** No additional pass. The messages between servers have two more fields, so the policy version is now 6.
- **Test:** `test_sketched_step_has_the_length_of_the_exact_step` in `tests/aggregation/test_gram_precision.py`, which
  requires an error under 0.5%. `test_sketched_step_has_the_length_of_the_exact_step_with_late_updates` requires the same,
  as do `test_sketched_step_has_the_length_of_the_exact_step_with_correlated_updates` and `test_layer_that_only_late_updates_change_does_not_distort_the_step_size`.
