# One lost record of an old round made every backup and move fail

**Found by.** A model tester of the operator's tools.

**How it showed.** With 4,000 members a round's record is an object. After one bit of it was flipped on a single server,
`backup create` failed for good, and archiving stopped.

**Cause.** Backups and archiving read the record, and nothing could remove it.

**Fix.** Once every server has answered and the object is unreadable, the coordinator deletes the record of a round
before the last committed one, and adds it to `lost_rounds`. Archiving keeps the round's receipts in a frame without a
report. A backup that meets such a record gets 503 until then. The [reports of releases](lost-release-report-blocks-backups.md)
are treated alike.

**Cost.** None.

**Test.** `tests/archive/test_lost_round_records.py`.
