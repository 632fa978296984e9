# With cron members, harmed weights were released instead of the pretrained ones

- **Found by:** a model tester of releases and the regression guard.
- **How it showed:** Every version was worse than the pretrained version 0, and release 1 was version 10, at 87.6%
  against 100%.
- **Cause:** The guard received no evaluations ([guard-blind-with-cron-members](guard-blind-with-cron-members.md)), so
  it never proposed its good version as the first candidate.
- **Fix:** That of the other bug.
- **Cost:** None.
- **Test:** `tests/coordinator/test_guard_inputs.py`. Its case with a finite loss shows that the guard compares these
  evaluations.
