# With the coordinator's disk at its reserve, no candidate was built

**Found by** a model tester of disk faults. Rounds advanced, while members kept deploying the old release.

**Cause.** Only the coordinator builds candidates, and a full disk counted against that role only after a round had failed.

**Fix.** Each server reports whether it has space for a candidate, and one without ranks lower as a coordinator.

**Cost.** If all disks are near that limit, the role can move once a round, since the average occupies space.

**Test.** `tests/releases/test_candidate_disk_faults.py::test_coordinator_without_space_for_a_candidate_gives_up_its_role`
