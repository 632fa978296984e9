# An erased member's ID stayed in the metadata's files

Open for etcd.

- **Found by:** a developer, who searched the data directories after an [erasure](../erasure.md).
- **Cause:** Both databases leave deleted values in unused pages, and in their logs.
- **Fix for SQLite:** Within 5 s of an erasure's end, the server runs `VACUUM` and truncates the write-ahead log. The file's `application_id` then records the number of erasures, so a crash repeats the work.
- **Rejected:** `secure_delete` with a truncated log left the ID in 4 of 20 random histories, and without `secure_delete` in all 20. `VACUUM` left it in none.
- **Cost:** Commits wait once for each erasure: 1.6 s for a database of 83 MB on busy cores. The rewrite needs space for a temporary file and a log of that size. If it fails, the server logs that and retries after five minutes.
- **etcd's database:** On 3.5.16, the ID was still in the file after a compaction, and gone after a defragmentation. But a snapshot copies the leader's unused pages, so each server
  would have to defragment after every rejoin too. That stops its answers until the next comparison, and [can lose a snapshot](../etcd-defects.md) before 3.5.23. Not built.
- **etcd's log:** No existing mechanism removes the ID. It was still there after the defragmentation and two snapshots. etcd starts a new segment only after 64 MB, and needs the old one until its next snapshot.
  Forcing that would send 64 MB of padding and 5,000 entries through Raft. Rewriting the log offline would restart every server, and remove entries that a [rebuild](../database-rebuild.md) can need. Not built.
- **Tests:** `tests/metadata/test_erased_values.py`. `test_erased_id_is_in_no_file_of_the_metadata`, on three servers, is expected to fail.
