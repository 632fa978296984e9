# With one disk full, a repaired server was healthy without its extra shards

**Found by.** A model tester of disk faults.

**How it showed.** One of three running servers had a full disk. Another lost its disk and became `healthy`. The loss of
the third then lost an acknowledged update.

**Cause.** That of [extra-shards-not-rebuilt](extra-shards-not-rebuilt.md).

**Fix.** The same. The repair uses the shards that the servers list, and infers nothing from their being up.

**Cost.** The same.

**Test.** `tests/storage/test_shard_repair.py::test_healthy_server_has_rebuilt_its_extra_shards[3]`, in which the third
server is down instead of full.
