# A damaged leader and its copy serve while every intact server is absent

Fixed where a checksum shows the damage, and otherwise open.

- **Found by:** a model developer, as the limit of [an earlier fix](snapshot-of-disputed-leader-outvotes-intact-server.md).
- **Symptom:** One bit of a key flipped in the leader's database. The intact follower was stopped, and the third server returned after
  10,000 Raft entries. It received the leader's snapshot, and both counted as verified, without the original key.
- **Cause:** Two equal databases were accepted unless a third differed. Checksums were scanned only after a difference, and a request for
  the original key reads no entry whose checksum could fail.
- **Fix:** Without an independent majority of equal databases, a comparison scans all checksums. If one fails, the absent servers count as
  dissenters, so both servers answer 503. The returning server repairs both. Its replacement ends the dispute too.
- **Cost:** One scan of all keys for each comparison, at the start and once a minute, while a copy is unchecked. With one corrupt value in
  that state, rounds wait for the absent server, although only requests for that key failed before.
- **Still open:** Damage that fails no checksum: a changed revision, or a lost key, once etcd has rewritten the page.
  Also, etcd sends its snapshot to an intact server that lags by over 5,000 entries, even during a dispute.
- **Failed attempt:** Counting the absent servers as dissenters without the scan. The expected failure then passed, and
  `test_intact_leader_and_its_copy_serve_without_the_third_server` failed: two intact servers of three stopped after ordinary outages.
  Nothing that the two servers store distinguishes the cases. etcd's hash cannot, because a revision is compacted after a minute.
  A fix needs a digest of all keys that each transaction updates, which would make all transactions conflict.
- **Tests:** `tests/supervisor/test_database_copies.py`, `test_copy_with_a_corrupt_key_waits_for_the_absent_server`, and the expected failure
  `test_diverged_leader_and_its_copy_give_no_wrong_answer`.
