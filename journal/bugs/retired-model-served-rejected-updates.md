# The release of a retired model contained updates that the retirement had rejected

- **Found by:** a review of the code for several models.
- **Symptom:** An administrator released a published version and retired the model before that round committed. Its updates were rejected, but `GET /v1/release` kept serving them (P1), and a retired model accepts no other release.
- **Cause:** The retirement did not read the release.
- **Fix:** It is refused until the round commits or an earlier version is released, and its transaction compares the releases' key.
- **Test:** `tests/models/test_named_models.py::test_retirement_is_refused_while_the_release_has_uncommitted_updates`.
