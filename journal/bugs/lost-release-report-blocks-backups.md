# A lost report of a release or candidate made backups and the status fail

- **Found by:** a model developer, while fixing the same for [rounds](lost-round-record-blocks-backups.md).
- **Symptom:** `backup create` failed for good. If the report was the current release's, `GET /v1/status` answered 503 too.
- **Cause:** With thousands of members these reports, and the state of the release rule, are objects. Nothing could remove
  one that was damaged on more than a minority of servers.
- **Fix:** The coordinator deletes them like a lost round's record. The current release and a candidate that awaits approval
  must have a report, so they get one without evaluations, whose `reason` says so. A released version's report regains the
  evaluations of its round.
- **Cost:** After a loss of its state, the release rule starts as for a new model.
- **Tests:** `tests/archive/test_lost_release_reports.py`, which replace the expected failure.
