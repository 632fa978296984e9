# A gain of one point of AUC released a candidate whose balanced accuracy fell from 85% to 50%

- **Found by:** a lead from a model tester of releases.
- **Cause:** Only the first metric was compared, and the AUC does not depend on the threshold. The headline does.
- **Fix:** The candidate loses if its clipped balanced accuracy falls by over 5 points beyond its noise, unless it gains as clearly
  in AUC. The reason states the fall in both cases.
- **Rejected:** Refusing a clear gain too. A model that learns a rare class from an unweighted loss could then never replace its
  first, nearly random release, although another threshold would serve every member better.
- **Cost:** Gains of under 5 points of AUC wait while the balanced accuracy is clearly lower than the release's.
- **Test:** `test_higher_auc_does_not_hide_a_collapse_of_the_balanced_accuracy` in `tests/aggregation/test_release_harm.py`.
