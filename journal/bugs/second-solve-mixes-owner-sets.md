# A job's second solve could publish a wrong model

**Found** in the review of [adding repaired owners between passes](repaired-server-never-reads-its-rows.md), before that change had been released.

**Symptom.** On three servers, with a forced second solve and one of its requests delayed by 2 s, a committed version differed from the float64 reference in
68,896 values of one layer. No server logged an error.

**Cause.** A job solves again if a sketch gives no direction or the frozen layers change, and the Gram pass in between can add an owner. A layer's owner can
request a pass before the coordinator's second request reaches a server. That server chose its tiles by the first request, which has the same job ID.
Some tiles were then summed twice or not at all, and a piece without a payload counts as unchanged.

**Fix.** Each `CombineRequest` names the owners, so all servers divide a pass alike. The same run then matched the reference.

**Test.** `test_pass_that_precedes_a_jobs_second_solve_request_sums_each_tile_once` in `tests/compute/test_pass_service.py`.
