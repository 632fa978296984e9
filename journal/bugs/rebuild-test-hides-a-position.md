# The rebuild test sometimes damaged a server's position too

**Found** in a full test run: `test_database_is_rebuilt_after_snapshots_have_copied_one_malformed_file[hide_receipt_page-etcd]` timed out in its set-up.

**Cause.** The test hides the page of a receipt, and needs the damaged leader to keep running until it has sent a snapshot. If a server had not yet rewritten its position,
that page held the position too. etcd crashed on reading it, so the damage never spread.

It failed that way in 5 of 10 simultaneous runs.

**Fix.** The set-up waits until every position is newer than that page, and compacts the earlier ones. No assertion or timeout changed.

**A bug of the servers.** Without the compaction, the page can hold a superseded position between two that survive. etcd then counts that key's versions
differently on a server that has restored its index from the malformed file. In about one run in twenty, two servers rebuilt files with equal keys, values and
revisions but other counters, and disputed them until an operator discarded one.

**Review of the test's change.** Waiting for the positions was right: a leader that crashes first spreads nothing. The compaction only hid this bug. It stays, since the page's
contents should not depend on timing, and a test of its own now draws the case.

**Fix.** A [rebuild](../database-rebuild.md) no longer takes any entry from the malformed file. etcd replays the log, which gives every server the same history and counters.

**Tried.** Treating two databases as equal if their live entries are. It ended the dispute in a test, but each later comparison would scan both databases.

**Test.** `tests/supervisor/test_database_copies.py::test_rebuilt_databases_have_equal_counters`, on five servers.
