# Members that had failed on a discarded version no longer counted for the guard

- **Found by:** a lead from a review of the guard.
- **Symptom:** Seven of ten members failed on a broken version, which was discarded, and then stayed away. When they returned and
  all failed on another broken version, nothing was restored.
- **Cause:** Their failure seemed to have begun before the good version. After ten versions of absence they were also exempt.
- **Fix:** A failure that began on a discarded version counts as new. The versions after such a failure count toward an exemption
  only if the member fails again.
- **Cost:** A group that fails on any weights, and never evaluates a good version, can cause restores for ten versions instead of once.
- **Test:** `test_members_that_failed_on_a_discarded_version_count_when_they_return` in `tests/aggregation/test_failed_evaluations.py`.
