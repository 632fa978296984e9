# The round before a rollback committed without scores (partly fixed)

- **Found by:** a review of the promises, against P5.
- **Cause:** A pending rollback committed the published round at once, even if members were about to evaluate it.
- **Fix:** It waits for a first evaluation until 10 s after the publication, or `evaluation_timeout` if that is shorter.
- **No complete fix exists:** Only members can measure a version. If none can load it, the servers must either commit the round
  without scores, or never roll back. A late evaluation still revises the report.
- **Cost:** A rollback within 10 s of a publication takes up to 10 s longer, or 20 s if another round has already closed.
- **Test:** `test_rollback_waits_only_briefly_for_a_first_evaluation` in `tests/rounds/test_schedule.py` replaces a test that
  required no wait. `test_rollback_completes_although_nobody_evaluates` shows the remaining case, and
  `test_round_before_a_rollback_has_scores` in `tests/coordinator/test_broken_versions.py` is its expected failure.
