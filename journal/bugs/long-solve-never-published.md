# A round whose solve takes one server over 10 s was never published

**Found by** a model tester of the aggregation, with 1,000 members and 60 small layers on five servers.

**Symptom.** Every attempt ended with "exceeded the hedge time", while all servers were `healthy`.

**Cause.** A stage's hedge timer starts once a majority has answered. Small layers form one partition, so one server
solves all of them and the others answer at once. The limit of 10 s never grew, and the coordinator resigned before its
exclusions had left a bare majority, which is not hedged.

**Fix.** The solve and replan stages are not hedged. A failed server still ends the attempt, through its heartbeats.
The hedge time of every other stage doubles after each timeout, until a round is published. Doubling alone was rejected:
it would waste attempts in every round, and an abandoned solve cannot be cancelled.

**Cost.** A server that is healthy but short of CPU time now delays its layers' solves, instead of being excluded after 10 s.

**Test.** `tests/compute/test_slow_and_lost_stages.py::test_stage_that_only_one_server_computes_may_exceed_the_hedge_time`
