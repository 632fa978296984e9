# `model export --best` wrote a version far worse than the release

- **Found by:** a model tester of releases
- **Symptom:** With stalled releases, it exported a version at 60% instead of the release at 90%.
- **Cause:** It dropped a stalled release without comparing scores.
- **Fix:** It exports the version only if its headline is higher, or the model was replaced.
- **Cost:** If the data became harder since the release, its older score wins. The existing test asserted the fallback
  to a lower score, and now asserts both cases.
- **Test:** `tests/releases/test_release_administration.py`,
  `test_best_model_is_a_recent_version_once_releases_have_stalled`.
