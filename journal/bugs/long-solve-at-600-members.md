# The hedged solve also stopped rounds of 600 members

**Found by** a model tester of large deployments, with 400 live members and 40 layers of 210 values on five servers.

**Symptom.** Round 2, the first with history, needed 13 s of CPU time on one server, and every attempt was abandoned at 10 s.

The cause, fix, cost and test are those of [long-solve-never-published](long-solve-never-published.md).
