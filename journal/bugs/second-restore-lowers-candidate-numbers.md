# The restore of a newer backup after an older one lowered candidate numbers

- **Found by:** a model tester of the operator's tools, from reading.
- **Symptom:** The second restore's first candidate had a lower number than the first restore's, so numbers were used twice.
- **Cause:** A restore added the count of skipped versions to the backup's candidate number. The newer backup skips fewer, and its
  candidate number had grown by less than its version.
- **Fix:** Candidates continue above the first restored version, which only grows. A version has at most one candidate.
- **Cost:** None.
- **Test:** `tests/releases/test_release_durability.py::test_newer_backup_reuses_no_candidate_number_of_a_restored_older_one`
