# A layer is blocked although a direction exists (open)

- **Found by:** a model tester's fuzzing of 0.3.0. A developer repeated it in one process.
- **How it showed:** Of 4,265 generated rounds with one layer, 498 were `blocked`. For 14 of those, a float64 solver found a float32 direction
  with a positive cosine to every constraint. The smallest cosine of each direction was at most 0.0045. Two nearly opposite updates of 2,000 values
  are blocked if the best cosine is 0.005, and solved if it is 0.01.
- **Cause:** `verify_direction` refuses a direction whose products are within the rounding error of the Gram matrix's float32 sums.
  Updates that nearly cancel leave a short direction with large coefficients, whose error bound exceeds its products. No wrong step is taken.
- **Failed attempt:** Exact Gram matrices are now summed in float64, so we removed the bound's term for biased float32 sums. In 2,100 generated
  rounds of `FairAggregator`, blocked layers fell only from 429 to 388 (many admit no direction), with a lowest cosine of -2e-7. It was not kept:
  it only moves the threshold, the same bound also serves sketches, and it was not tested on the servers, which store float32 entries.
- **Test:** `test_layer_with_nearly_opposite_updates_takes_their_common_direction` in `tests/known_issues/test_open_policy_bugs.py`, an expected failure.
