# A server kept returning a damaged report after it had rejoined

**Found by.** A model tester of disk faults.

**How it showed.** 90 s after one bit of an accuracy was flipped in its etcd database, a `healthy` server still returned
the wrong accuracy and fairness score.

**Cause.** The HTTP workers had cached the report, and a rejoin restarted only etcd.

**Fix.** A value with a wrong [checksum](corrupt-metadata-deletes-objects.md) is never returned, so it is never cached.
For values without one, the workers restart once a damaged database that requests may have used is discarded.

**Cost.** That restart ends the requests in progress on the damaged server.

**Test.** `tests/supervisor/test_metadata_scrubs.py::test_workers_are_restarted_after_a_damaged_database_is_discarded`,
and `tests/metadata/test_value_checksums.py::test_single_server_refuses_to_answer_from_a_corrupt_value`.
