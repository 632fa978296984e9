# Each read of an object listed all shards on every server

**Found by** a tester of backups, with 15,000 objects.

**Symptom.** A backup copied 15 objects a second, and 135 with a patch that looked up one name.

**Cause.** `answer_query` listed and grouped the whole directory, whatever the query named. A backup or a move sends one query for each object,
and a repair two for every 64. A server with extra shards also asked all servers about all of them every second, until the last was repaired.

**Fix.** A query for few objects looks up each name that a placement can produce: 54 for an object on nine servers. A larger one lists the directory, and groups only
its own objects. The check of extra shards pauses for 1 ms an object.

| CPU time of a query (ms), three alternating runs | e91ea723 | Now |
|---|---|---|
| 1 object of 15,000 | 32, 28, 25 | 0.6, 0.4, 0.4 |
| 64 of 15,000 | 25, 25, 19 | 13, 8, 8 |
| 1 of 100 | 0.12, 0.13, 0.08 | 0.10, 0.07, 0.06 |

A whole backup was not timed again.

**Tests.** `tests/storage/test_shard_store.py::test_query_for_one_object_does_not_list_a_large_directory`. The random placements of
`test_erasure_code.py` and `test_shard_repair.py` check the bound on shard indexes.
