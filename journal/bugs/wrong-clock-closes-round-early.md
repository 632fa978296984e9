# A new coordinator whose clock is ahead closes the round at once (open)

**Found by** a model tester that recorded and checked histories.

**Symptom.** With `round_seconds = 600` and a successor whose clock is an hour ahead, the round is published at the takeover.
Nothing is lost, but members that would have reported in time wait for the next round.

**Cause.** `_Stopwatch` in `coordinator/round_loop.py` subtracts the predecessor's wall time from its own.

**Not attempted yet.** The coordinator could put the round's opening time in its heartbeats, and each server could note on its
monotonic clock when that value changed. The wall time would remain the fallback after a restart of all servers.

**Test,** expected to fail: `tests/known_issues/test_open_server_bugs.py::test_round_stays_open_when_the_clock_of_the_next_coordinator_is_ahead`
