# A release was evaluated with a later version's preprocessing

- **Found by:** reading the code, and then reproduced.
- **Symptom:** After `attachment add` replaced a file, a restarted loop evaluated the old release on the new rows, which favours the candidate. It did the same with
  a candidate that preceded the change. Without `preprocess`, `update_scorer` calibrated the old release on the caller's rows, and stored the old file with it.
- **Cause:** The loop compared its files only with the latest ones, and `update_scorer` the release's only with the previous scorer's.
- **Fix:** The loop skips a comparison unless both models have its files, and the operator releases the first version with the new ones. `update_scorer` requires `preprocess` while the release's files are not the latest.
  A loop sends a new reference after a change of any attachment. It kept that of the old preprocessing until the next release, or for 144 versions.
- **Second fix:** The check ignores licences, notices, and Markdown, reStructuredText and PDF files. Adding one stopped the comparisons of every loop that passed all files.
- **Failed or rejected:** Letting the candidate win without a comparison, as after a change of shapes, would release an untested model for any changed file.
  A loop that prepares its rows for each model would need another `evaluate` in every adapter.
  Recording which keys a program reads from the result of `fetch_attachments` would miss a file that it gets in another way, and then compare on the wrong rows.
- **Same mistake elsewhere:** The comparison of challengers, `update_scorer` and `model release` also counted documents. All now share `select_input_digests`.
  A review found that `update_scorer` still failed once a release had a licence that the previous scorer lacked (`test_licence_in_a_later_release_needs_no_preprocess`).
- **Remains:** A restarted loop evaluates the last version before the change on the new rows, because it must train on that version.
  Withholding that score would leave the round without any if all members restart, so it could not commit. References of absent members keep the old preprocessing,
  and a loop that passes another added file in `attachments` skips comparisons (the last case of `test_added_licence_does_not_stop_comparisons` is an expected failure).
  Deleting references after every change would leave absent members unprotected for a changed licence. Both need a record of which files affect the rows.
- **Tests:** `tests/releases/test_release_exports.py::test_loop_evaluates_no_weights_on_the_rows_of_other_attachments`,
  `tests/scoring/test_update_scorer.py::test_previous_scorer_is_judged_with_its_own_attachments`, `tests/releases/test_attachment_names.py`.
