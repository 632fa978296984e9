# The rebuild test sometimes damaged a server's position too

**Found** in a full test run: `test_database_is_rebuilt_after_snapshots_have_copied_one_malformed_file[hide_receipt_page-etcd]` timed out in its set-up.

**Cause.** The test hides the page of a receipt, and needs the damaged leader to keep running until it has sent a snapshot. If a server had not yet rewritten its position,
that page held the position too. etcd crashed on reading it, so the damage never spread.

It failed that way in 5 of 10 simultaneous runs.

**Fix.** The set-up waits until every position is newer than that page, and compacts the earlier ones. No assertion or timeout changed.

**An open bug of the servers.** Without the compaction, the page can hold a superseded position between two that survive. etcd then counts that key's versions
differently on a server that has restored its index from the malformed file. In about one run in twenty, two servers rebuilt files with equal keys, values and
revisions but other counters, and disputed them until the test's timeout. The rebuild should write the same counters everywhere. The test no longer draws this case, and no other does.
