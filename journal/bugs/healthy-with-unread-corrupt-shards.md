# A server that had found corrupt shards was `healthy` before it had read the others

- **Found by:** the recorder of a model tester of the core, on five servers.
- **Symptom:** All shards of one server were damaged. It repaired the eight that requests read, and was `healthy` after 25 s. Two other disks
  were then emptied before its next scrub, and about 40 objects, retained versions among them, could not be rebuilt.
- **Cause:** A corrupt shard was taken for an isolated fault. The others waited for the periodic scrub, by default for up to a day.
- **Fix:** Each newly found corrupt shard requests a scrub. The server is `repairing` until a pass has found no further one.
- **First attempt:** It changed only the status. A model tester of the fix lost an acknowledged update, because a replacement still retired
  a running server during the scrub. Both now use one property.
- **Rejected:** Counting unverified shards as missing, which also lowers the server's rank for its roles.
- **Cost:** One or two more passes, for which `cluster wait` waits. One more field in the heartbeat.
- **Limit:** Damage that no read meets still waits for the periodic scrub.
- **Second symptom:** A restart during the scrub forgot the request, so the server was `healthy` until its first scrub, ten minutes later. That tester
  lost an update by emptying another disk meanwhile. A deleted shard, and damage that a full disk could not mark, requested no scrub at all.
- **Second fix:** Every shard is unverified at the start and after any of these signs, until it has been read. See [the design](../shard-verification.md).
- **Test:** `tests/storage/test_shard_repair.py::test_server_that_found_a_corrupt_shard_is_healthy_only_without_unread_ones`,
  `tests/supervisor/test_replacement_announcements.py::test_unverified_shards_delay_a_replacement`, the last three tests of
  `tests/storage/test_shard_repair.py`, and `tests/storage/test_shard_scrubber.py`
