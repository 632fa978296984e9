# A replaced model proposes the same losing candidate (fixed)

- **Found by:** a model tester of releases, once in 0.3.0. A developer repeated it on a server, with scripted scores.
- **How it showed:** After a replacement with the same shapes, three members reported a loss that rose by 1% a round, and an accuracy that rose
  from 65% to 90%. With `release_interval=2`, all 25 candidates were the replacement's first version, and lost to the old release's 75%.
  If the members also reported a rising AUC, or if the loss fell, the candidates followed training and won.
- **Cause:** Until a model has its own release, `choose_candidate_version` proposes the guard's good version whenever `rise_count` is positive,
  even if that version has already lost. The guard accepts a higher loss for a better AUC or balanced accuracy, but not for a better accuracy.
- **Fix:** The release lifecycle records the good version that lost, and the schedule then proposes the latest version or the average instead.
  A candidate that was undecided, or only delayed for absent members or one member's loss, is still proposed again: it may be the best there is.
- **Not chosen:** Proposing each good version only once. Before the first release any candidate wins, so after one undecided comparison
  a version that training had harmed would have been released.
- **Test:** `test_replaced_model_proposes_its_good_version_only_until_it_loses` in `tests/aggregation/test_release_lifecycle.py`.
