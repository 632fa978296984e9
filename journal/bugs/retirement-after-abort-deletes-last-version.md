# A retirement during a rollback deleted every usable version

- **Found by:** a reviewer, from the code. An independent tester then reproduced it in 4 of 4 runs.
- **Symptom:** A rollback aborted an unscored round, and the model was retired before the rollback's publication. Only the aborted version stayed, so `model export` wrote weights with rejected updates,
  and `models add --from` had no source.
- **Cause:** An abort advances the number of the last committed round, and the retirement deleted every unpinned version below that number.
- **Fix:** It deletes only those below the latest committed version that is not aborted.
- **Test:** `test_retirement_keeps_the_committed_version_before_an_aborted_one` in `tests/models/test_retired_downloads.py`.
