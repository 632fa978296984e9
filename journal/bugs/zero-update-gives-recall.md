# A round whose updates changed no weight gave a new member's scores

- **Found by:** a model tester of the anonymous reports.
- **Symptom:** After an update of zeros, two rounds had the same digest. The difference of their sums was a new member's recall, precision and `auc`.
- **Cause:** Statistics were omitted by `update_count`, not by the digest.
- **Fix:** The publication records `is_step_zero`, and the round's `delayed_statistics` are then empty.
- **Cost:** One more stored field, written only in such rounds. Earlier rounds lack it, and keep their statistics.
- **Test:** `tests/releases/test_release_privacy.py::test_round_whose_update_keeps_the_digest_has_no_named_scores`
