# With sketches, the step's length is off by up to 1.6% (open)

- **Found by:** a model tester of aggregation.
- **How it showed:** With 64 updates of 131,072 values, the lengths of sketched and exact steps differed by up to 1.6% in six
  rounds, where the manual gave about 0.2%.
- **Cause:** The alignment, which sets the step size, and the momentum's norm come from the sketched matrix. The exact
  passes correct only each layer's direction.
- **Fix:** None was attempted. A pass would have to measure the alignment.
- **Test:** `test_sketched_step_has_the_length_of_the_exact_step` in
  `tests/known_issues/test_open_policy_bugs.py`, an expected failure.
