# Each failed repair left a partial shard

**Found by.** A model tester of disk faults.

**How it showed.** With one server down and a bit flipped near the end of another's shard, the repair failed once a
second. After 20 attempts the disk was full.

**Cause.** Each attempt wrote a new file, which was deleted only after an hour.

**Fix.** A failed repair deletes its file, and waits ten times as long as the attempt took, at most 20 s. The partial
shard that a writer leaves on a server that it drops is deleted after a minute, once the object is in the catalog.

**Cost.** A repair can start up to 20 s after its sources have returned.

**Test.** `tests/storage/test_shard_repair.py::test_failed_repairs_leave_no_partial_shards`, and
`test_partial_shard_of_a_recorded_object_is_deleted_early` in `test_shard_verification.py`.
