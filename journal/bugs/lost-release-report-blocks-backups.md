# A lost report of a release or candidate makes backups fail

- **Found by:** a model developer, while fixing the same for [rounds](lost-round-record-blocks-backups.md).
- **Cause:** With thousands of members the report is an object, and a backup reads every value.
- **Still open:** Deleting the key is not enough: decisions, approvals, the lists of reports and the archive's
  consecutive frames all expect it. No fix was attempted.
- **Test:** An expected failure in `tests/archive/test_lost_release_reports.py`.
