# Members without a positive row blocked every release of a model that finds the rare class

- **Found by:** a model tester of the fixes to releases
- **Symptom:** Members sent `auc` and no confusion matrix. The release kept an AUC of 0.516 while the latest version had
  0.996, because the accuracy of three members without a positive row fell.
- **Cause:** The [fix for ignored members](one-class-members-ignored.md) excused false positives only by a gain in balanced
  accuracy, which nobody reported. It excused no rise of the loss on such rows either.
- **Fix:** Without a balanced accuracy, the gain in AUC is the excuse. Such members may also fall to the compared members'
  median accuracy or loss, which covers a moved threshold. Members with only a loss delay a clear win by three candidates.
- **Rejected:** Bounding every such delay, since the fourth candidate that costs 14 of 20 members 36 points would win.
- **Cost:** Members without the deciding metric can lose more before a candidate loses.
- **Test:** `tests/aggregation/test_release_harm.py`.
