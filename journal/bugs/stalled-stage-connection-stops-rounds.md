# With a minority down, one stalled connection stopped the rounds

**Found by** a model tester of the aggregation, with a TCP proxy that stopped forwarding one connection.

**Symptom.** The round stayed unpublished, with no failed attempt and two `healthy` servers.

**Cause.** Only a majority's answers start the hedge timer, and a bare majority never gives those while one request is
lost. The pending request counted as the coordinator's progress, so only the stage's timeout of one hour applied.

**Fix.** Heartbeats list the stages that a server has run for a second or longer. The coordinator fails a request that has
been unlisted for 8 s, a time that doubles after each timeout, since a transfer may be slow. A fixed deadline for the
whole stage was rejected: it is the cause of [long-solve-never-published](long-solve-never-published.md).

**Cost.** One more field in the heartbeats, which changes twice in each long stage. A stalled connection between two servers
*within* a stage still takes that request's timeout of 60 s, if no majority can finish without it.

**Test.** `tests/compute/test_slow_and_lost_stages.py::test_stalled_request_is_repeated_while_a_minority_is_down`
