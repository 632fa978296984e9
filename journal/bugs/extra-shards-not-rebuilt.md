# A repaired server was healthy without its extra shards

**Found by.** A model tester of the storage layer.

**How it showed.** With one of five servers down, another lost its disk, repaired itself and was `healthy`. The loss of
two more machines then destroyed committed versions.

**Cause.** The extra shards of a degraded write are recorded nowhere, and a repair rebuilt only the home shard.

**Fix.** A repair lists the intact holders, and adds shards until every set of survivors that includes this server has k
distinct ones. The other sets are their own servers' responsibility, so concurrent repairs need no coordination, even if
they choose the same indexes. The home shard is written last, so an interrupted repair is repeated. At start-up, and
when an extra shard vanishes, the same check runs for the objects of which some server has extra shards. Damaged and
lacking extra shards count in `missing_shard_count`.

**Failed attempts.** A fixed share of ceil(k / (holders - f)) is too small on paper when a holder has only its home
shard: with seven servers and five holders, two survivors have 3 of 4 shards. The first version also missed an extra
shard that was deleted before any collection had listed it.

**Cost.** A repair during another server's outage writes up to k shards of each object instead of one, until that server
has returned. A starting server asks a majority for its shard lists before it is `healthy`.

**Test.** `tests/storage/test_shard_repair.py::test_healthy_server_has_rebuilt_its_extra_shards` and
`test_concurrent_repairs_restore_durability_after_any_degraded_write`.
