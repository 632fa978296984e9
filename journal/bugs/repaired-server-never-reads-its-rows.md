# A returned server never read its rows in that round

**Found** in the full-size run in which a site returns, on nine servers, before the change had been released.

**Symptom.** Two servers joined the round's first Gram pass before they had repaired their shards, and were `healthy` soon afterwards. They stayed idle for the
rest of the round. The other seven saved 4 GB of their tiles each, until their disks reached the reserve. Every pass then fetched the remaining tiles again,
and took 11-32 s instead of 3. The round was still unpublished over three minutes after its close, where 0.5.0 took 29-42 s.

**Cause.** A large round kept not only [its servers](../round-servers.md), but also the subset of them that reads rows.

**Fix.** Every server of the round that holds its shards reads them. Taking tiles back moves no data.

**Test.** `test_server_of_the_round_reads_its_rows_as_soon_as_it_has_repaired_them` in `tests/compute/test_round_servers.py`.
