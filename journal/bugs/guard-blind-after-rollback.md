# After a restore, failures counted only from members that had evaluated since

- **Found by:** a model tester of releases and the regression guard.
- **How it showed:** Of 24 members, three attended each round. After a rollback, all evaluations of eight versions
  failed before the guard acted.
- **Cause:** A member's first report after a restore became its reference, and a failed reference excluded the member.
- **Fix:** Failures need no reference ([guard-ignores-first-failures](guard-ignores-first-failures.md)).
- **Cost:** None.
- **Test:** `tests/aggregation/test_failed_evaluations.py`.
