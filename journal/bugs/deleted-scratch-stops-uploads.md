# A running server did not recreate its scratch directory

**Found by.** A model tester of the aggregation.

**How it showed.** After `scratch/` was deleted, every upload got 503 until a restart.

**Cause.** Only start-up created the directories.

**Fix.** A probe recreates them every second, and also the directories of partial shards and of damage marks.

**Cost.** None.

**Test.** `tests/server/test_unusable_directories.py::test_rounds_continue_after_the_caches_are_deleted`.
