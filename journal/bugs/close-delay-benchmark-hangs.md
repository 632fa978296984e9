# `benchmarks/round.py --close-delay` could wait for a round that had already closed

- **Found by:** one of three full test runs, in which `test_close_delay` timed out after 600 s. 100 further runs passed.
- **Cause:** The benchmark pauses training again after each close. If that request is slower than a whole small round, the next round closes
  without a delay, and the benchmark waits for its updates for ever. Delaying the request by 3 s gives that hang every time. The failed run's
  logs were lost, so this cause is inferred.
- **Fix:** Members start the next round only once the status shows the pause.
- **Cost:** None.
- **Test:** `tests/benchmarks/test_round_command.py::test_close_delay_applies_if_the_pause_after_a_close_is_slow`
