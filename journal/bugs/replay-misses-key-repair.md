# An intact database that replayed a key repair missed later writes

- **Found by:** a developer, on three servers whose rebuild and rejoins were delayed.
- **Symptom:** One server [restored a key](../key-repair.md), and the servers resumed. A third then [rebuilt](../database-rebuild.md) its malformed copy. It ended at revision 45 instead of 67, without a confirmed write.
  The servers answered 503 in the dispute, but the manual calls the rebuilt database the intact one, so an operator would have discarded that write.
- **Cause:** The repair required the key to be absent, which it was not on the intact database. That database then had other revisions, so later comparisons failed there too.
  A member that catches up from the log replays the same transactions.
- **Fix:** The repair deletes every key that it changes, absent ones included, and only requires that none is newer than both of its versions. Both databases then have the same entries and revisions.
- **Found in review:** That also let a paused server repeat a finished repair, and restore a key that a client had deleted since. A repair now requires that no other has run since it read the keys.
- **Remains:** Their counters can still differ, so the dispute needs an operator, who now loses nothing by either choice. A client's transaction on a damaged key
  can also have had another outcome on the intact database. The manual therefore prefers a database that has answered requests since its repair.
- **Test:** `test_repair_also_succeeds_on_an_intact_database` in `tests/supervisor/test_database_copies.py`.
