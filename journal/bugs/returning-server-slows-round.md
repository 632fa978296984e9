# A server that returned during a round stalled it for minutes

**Found by** a model tester of large deployments, who restarted one of three servers just after the close.

**Symptom.** The round took 69 s or more instead of 6 s, and the workers wrote 84 GB for 2 GB of updates.

**Cause.** Once all servers were complete, each garbage collection deleted the fetched tiles, although the running job still
had two owners. A loader kept reading the deleted file while it saved tiles to a new one, so each tile fetched all later ones.

**Fix.** Fetched tiles stay until a pass has run on all servers. A loader also reopens a row's files after each fetch, so any
other deletion costs one fetch, and a repaired shard is used at once.

**Cost.** The fetched tiles occupy the disk until the next pass, instead of until the server's repair.

**Tests.** `tests/compute/test_tile_fetching.py::test_tiles_are_fetched_once_although_their_file_was_deleted`,
`tests/compute/test_slow_and_lost_stages.py::test_saved_tiles_outlast_a_servers_return_until_a_pass_includes_it`
