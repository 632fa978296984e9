# A malformed leader overwrites the last intact database

- **Found by:** a developer, as the limit of the [repair of keys](../key-repair.md).
- **Symptom:** One page of the leader's database was malformed, and both other servers lagged by over 5,000 Raft entries. Both copied the file, and all answered 503
  until a restore, which lost everything since the backup.
- **Cause:** No transaction repairs a page. A server with a malformed copy also rejoined from the leader that did not know of its damage, which discarded its earlier file.
- **Fix:** A server [rebuilds its file](../database-rebuild.md), and the others rejoin from it. No damaged server rejoins before a peer has checked its own file.
- **Second fix:** The first rebuild needed a digest, the malformed file's other pages, and a running etcd. A page of zeros stopped etcd on the leader and on its copy, and so
  left even a current, intact server without a majority. The server now undoes the snapshot and replays the Raft log, and the leader votes with an empty database.
- **Tests:** In `tests/supervisor/test_database_copies.py`: `test_lagging_intact_database_survives_a_malformed_leader`,
  `test_entry_that_the_intact_database_lacks_survives_a_damaged_leader`, `test_intact_server_keeps_its_majority_if_a_page_stops_etcd_on_the_others`,
  `test_database_is_rebuilt_after_snapshots_have_copied_one_malformed_file` and `test_keys_are_restored_if_etcd_has_rewritten_the_malformed_page`.
  `tests/supervisor/test_database_rebuild.py` has the refusals.
