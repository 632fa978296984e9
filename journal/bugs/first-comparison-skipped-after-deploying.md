# A member that had deployed releases skipped its first comparisons

- **Found by:** a model tester of releases.
- **Symptom:** A new member skipped two candidates in 28 consecutive rounds.
- **Cause:** `fetch_release` counted toward the bytes that limit comparisons, and zero bytes identified the first.
- **Fix:** Only the downloads of `fetch_candidate` count.
- **Cost:** None.
- **Test:** `tests/client/test_client_releases.py::test_a_member_that_has_deployed_does_not_skip_its_first_comparison`
