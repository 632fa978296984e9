# A damaged leader and its copy serve while every intact server is absent

- **Found by:** a model developer, as the limit of [an earlier fix](snapshot-of-disputed-leader-outvotes-intact-server.md).
- **Symptom:** One bit of a key flipped in the leader's database. The intact follower was stopped, and the third server returned after
  10,000 Raft entries. It received the leader's snapshot, and both counted as verified, without the original key.
- **Cause:** Two equal databases were accepted unless a third differed. Checksums were scanned only after a difference, and a request for
  the original key reads no entry whose checksum could fail.
- **Fix:** Without an independent majority of equal databases, a comparison scans all checksums. If one fails, the absent servers count as
  dissenters, so both servers answer 503. The returning server repairs both. Its replacement ends the dispute too.
- **Cost:** One scan of all keys for each comparison, at the start and once a minute, while a copy is unchecked. With one corrupt value in
  that state, rounds wait for the absent server, although only requests for that key failed before.
- **Second fix:** A changed revision or a lost key fails no checksum. A copy is now checked against a [digest of the written keys](../database-digest.md),
  and its supervisor confirms no result of its source until then.
- **Third fix:** etcd sends the leader's snapshot to an intact server that lags by over 5,000 entries, even during a dispute. All three databases
  then failed the digest, and a restore lost everything since the backup. The intact server now [restores the damaged keys](../key-repair.md).
- **Failed attempt:** Counting the absent servers as dissenters without the scan. The expected failure then passed, and
  `test_intact_leader_and_its_copy_serve_without_the_third_server` failed: two intact servers of three stopped after ordinary outages.
  etcd's hash cannot distinguish the cases, because a revision is compacted after a minute.
- **Wrong guess:** That a digest of all keys must be a key, which would make all transactions conflict.
- **Tests:** `tests/supervisor/test_database_copies.py`: `test_copy_with_a_corrupt_key_waits_for_the_absent_server`,
  `test_diverged_leader_and_its_copy_give_no_wrong_answer` (a changed value and a lost key) and `test_copy_confirms_no_read_of_its_running_source`.
  For the third fix, `test_lagging_intact_database_survives_a_damaged_leader`,
  `test_keys_are_restored_after_a_snapshot_has_replaced_the_last_intact_database` and `tests/supervisor/test_key_repair.py`.
