# A retirement made a release with rejected updates permanent

- **Found by:** an independent tester, beside [the loss of the last version](retirement-after-abort-deletes-last-version.md).
- **Symptom:** An operator released an unscored version, a rollback aborted its round, and the model was retired. `GET /v1/release` then served those weights for good.
  With automatic approval, the retirement had to precede the rollback's publication.
- **Cause:** The retirement refused only a release whose round was still open, and an abort ends the round.
- **Fix:** It also refuses a current release that is aborted, and drops the weights of an earlier one. A restore that repeats a retirement leaves no current release instead.
- **Test:** `test_retirement_is_refused_while_the_release_is_an_aborted_version` in `tests/models/test_retired_downloads.py`,
  and `test_restore_repeats_a_retirement_on_a_backup_with_an_aborted_release`.
