# The latest version overfitted while releases were compared

- **Found by:** the project's benchmarks of release 0.3.0.
- **How it showed:** `regression-overfit` ended with a score of 27, against the release's 46. A smaller regression reached 1.47,
  1.54 and 1.60 times its best loss on three seeds.
- **Cause:** While members compare candidates, the regression guard leaves a slow rise of the losses to the comparisons,
  because it may come from new data. These confirmed a decline only at 5 points or half of the loss.
- **Fix:** A candidate that is worse, and whose loss on the same rows is a tenth higher, also confirms it. The guard then acts as it
  did before there were releases. The three seeds reach 1.22, 1.28 and 1.28; with a guard that ignores releases, 1.22, 1.27 and 1.27.
- **Rejected:** Calling a tenth of the loss clear. It gave the same figures, but also changes early decisions and rule 5.
- **Cost:** Such a model is restored, and its step size shrinks. The guard still tolerates a rise of about a quarter.
- **Test:** `tests/simulation/test_overfitting.py`, and `test_only_a_worse_score_with_a_higher_loss_confirms_a_decline`.
