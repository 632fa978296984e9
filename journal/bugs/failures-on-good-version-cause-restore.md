# Members that had failed on the good version too caused a restore to it

**Found by** a model tester of the fixes to the policy. The fix for [guard-ignores-first-failures](guard-ignores-first-failures.md)
caused it.

**Cause.** A failure was exempt only if its version was already the good one, and a version becomes that after its reports are recorded.

**Fix.** A restore for failures needs one that began after the good version. Exempting every failure on an accepted version was
rejected: failures that spread by one member a version would then all become exempt. It has no cost.

**Test.** `tests/aggregation/test_failed_evaluations.py::test_members_that_failed_on_the_good_version_too_cause_no_restore`
