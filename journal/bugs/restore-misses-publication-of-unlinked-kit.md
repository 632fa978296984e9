# A restore missed a publication with an unlinked kit

- **Found by:** a review of [the repetition of publications](restore-undoes-published-statistics.md).
- **Symptom:** After `statistics publish` with a named kit outside the deployment directory, a restore on the same machine opened the request again.
- **Cause:** Publications chose their directories by a rule of their own. Unlike revocations, they did not use the user's state directory for an unlinked kit, and a restore from a writable kit did not read it.
- **Fix:** Both use `write_to_records` and `list_record_directories`.
- **Test:** `tests/tables/test_statistics_cluster.py::test_restore_repeats_a_publication_with_an_unlinked_kit`
