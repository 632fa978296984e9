# After an upgrade, a restore dropped every absent member's history

- **Found by:** a model tester of the core.
- **Symptom:** A member sent one update in round 1. After an upgrade from 0.3 at version 14 and a rollback to 13, `history_share` fell from 0.29 to 0.
- **Cause:** State of format 3 does not say which round applied a stored update, so the migration assumed the latest.
- **Fix:** The first round after an upgrade reads the round records backward, and gives each stored update the last round that applied an
  update of its member. An aggregator file has no records, but a constant `max_staleness`, so it uses `base_version + 1 + max_staleness`.
  An update that 0.3 kept from a discarded round keeps the old bound.
- **Rejected:** The same formula on the servers. Their `max_staleness` may have been lowered, and a discarded update would then survive.
- **Cost:** That round reads up to `max_history_age` (800) round records. The search stops at a round that is lost or unreadable, or that
  an earlier restore of a backup skipped. A restore of a version before that round still drops all history from before the upgrade.
- **Test:** `tests/upgrade/test_migrated_history.py`.
