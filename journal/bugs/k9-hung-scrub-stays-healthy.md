# A blocked read stopped the scrub, and the server stayed healthy

**Found by.** A model reviewer suspected it, and a model tester of disk faults confirmed it.

**How it showed.** With a FIFO in place of a shard, another corrupt shard was never found, and no problem was reported.

**Cause.** Only exceptions counted as failures of a background task.

**Fix.** A disk call of the scrub or of the garbage collection that takes over 30 s is reported as
`maintenance_failing`. Failures to delete extra shards are reported too. A blocked repair leaves the server `repairing`.
The scrub does not skip the blocked shard, since every further attempt would block another thread.

**Cost.** None.

**Test.** `tests/storage/test_shard_repair.py::test_blocked_scrub_degrades_the_server`.
