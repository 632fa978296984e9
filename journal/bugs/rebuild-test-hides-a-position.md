# The rebuild test sometimes damaged a server's position too

**Found** in a full test run: `test_database_is_rebuilt_after_snapshots_have_copied_one_malformed_file[hide_receipt_page-etcd]` timed out in its set-up.

**Cause.** The test hides the page of a receipt, and needs the damaged leader to keep running until it has sent a snapshot. If a server had not yet rewritten its position,
that page held the position too. etcd crashed on reading it, so the damage never spread.

**Fix.** The set-up waits until every position is newer than that page. No assertion or timeout changed.
