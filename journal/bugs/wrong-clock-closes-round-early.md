# A new coordinator whose clock was ahead closed the round at once

**Found by** a model tester that recorded and checked histories.

**Symptom.** With `round_seconds = 600` and a successor whose clock was an hour ahead, the round was published at the takeover.
Nothing was lost, but members that would have reported in time waited for the next round.

**Cause.** The coordinator subtracted its predecessor's wall time from its own, also for `evaluation_timeout`.

**Fix.** Every server repeats the ages of the open round and of the latest version in its heartbeats, and continues them on its
monotonic clock. The wall time is the fallback if no running server knows them, as after a restart of all.

**Cost.** Ages are rounded down to 5 s, so that few heartbeats change. A restarted server's timers can be that much late.

**Test.** `tests/coordinator/test_wrong_clocks.py`.
