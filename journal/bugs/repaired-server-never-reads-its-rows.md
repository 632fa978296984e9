# A returned server never read its rows in that round

**Found** in the full-size run in which a site returns, on nine servers, before the change had been released.

**Symptom.** Two servers joined the round's first Gram pass before they had repaired their shards, and were `healthy` soon afterwards. They stayed idle for the
rest of the round. The other seven saved 4 GB of their tiles each, until their disks reached the reserve. Every pass then fetched the remaining tiles again,
and took 11-32 s instead of 3. The round was still unpublished over three minutes after its close, where 0.5.0 took 29-42 s.

**Cause.** A large round kept not only [its servers](../round-servers.md), but also the subset of them that reads rows.

**Fix.** Every server of the round that holds its shards reads them. Taking tiles back moves no data.

**That alone was not enough:** the next run took 85 s. The round's first job started 11 s into the uploads, before the three servers had listed their shards, and its
passes kept six readers for 70 s. They rebuilt the returned servers' matrices from fetched tiles, until two servers exceeded the hedge time. 0.5.0 had the same
defect, but started its first pass later. The readers are now extended before each pass.

**Test.** `test_server_of_the_round_reads_its_rows_as_soon_as_it_has_repaired_them` and
`test_repaired_server_reads_its_rows_from_the_next_pass_of_a_running_job` in `tests/compute/test_round_servers.py`.
