# Two tests of the checker failed now and then

**Found by** a full test run on a busy machine.

**Cause.** They write an anomaly into an anonymous report that a raw HTTP member read. The workload's actions are random, and
in that run all five such reads of twelve rounds were by Python clients.

**Fix.** The recording continues until it has each kind of event that the tests edit. The product and the assertions are unchanged.

**Tests.** `tests/verification/test_history_checks.py` and `test_release_checks.py`
