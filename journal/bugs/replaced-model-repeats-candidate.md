# A replaced model proposes the same losing candidate (open)

- **Found by:** a model tester of releases, once in 0.3.0. A developer repeated it on a server, with scripted scores.
- **How it showed:** After a replacement with the same shapes, three members reported a loss that rose by 1% a round, and an accuracy that rose
  from 65% to 90%. With `release_interval=2`, all 25 candidates were the replacement's first version, and lost to the old release's 75%.
  If the members also reported a rising AUC, or if the loss fell, the candidates followed training and won.
- **Cause:** Until a model has its own release, `choose_candidate_version` proposes the guard's good version whenever `rise_count` is positive,
  even if that version has already lost. The guard accepts a higher loss for a better AUC or balanced accuracy, but not for a better accuracy.
- **Fix:** None was attempted, because it was repeated after the last change to the source. The schedule could skip a version that has lost.
- **Test:** `test_replaced_model_with_rising_loss_and_accuracy_gets_a_trained_candidate` in `tests/known_issues/test_open_release_bugs.py`,
  an expected failure. It runs the guard and the schedule without a server.
