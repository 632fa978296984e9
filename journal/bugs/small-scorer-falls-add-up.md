# Small falls of a member's scorer added up

- **Found by:** a review of the member's comparison.
- **Symptom:** Each release was not clearly worse than the previous scorer, although the last was clearly worse than the first.
- **Cause:** Only the deployed file was compared.
- **Fix:** After a fall, the better scorer is kept in a hidden file beside it, and a release that scores below the deployed scorer must not be clearly worse than that one either. Applied to every release, that rule kept a poor scorer against a better one.
- **Cost:** One more file, and one more comparison while it exists.
- **Open:** A second rule now stops 80% of large falls with ten positive rows, instead of 22%, but fewer rows cannot show one. See [the interval](../member-scorer.md#the-interval), and `test_large_fall_is_mostly_detected_with_three_positive_rows`.
- **Attempt for few rows:** The bootstrap estimates the variance from the positive rows alone. A fall of over 5 points now also counts if their mean change of normal scores is below that of random rows, at the level 0.1.
  That is nearly the most powerful test for Gaussian scores, where a shift of 0.8 standard deviations in three rows has a power of 54%, so no rule with that level stops most such falls reliably.
  The table has the shares of 150-200 trials that keep the previous scorer, before and after, on seeds that chose nothing. The networks are perceptrons that were trained on 500 or 2,500 synthetic rows.

| Positive rows | Gaussian, -14 points | Equal | +3 points | Networks, -9 points | Equal size of training | +9 points |
|---|---|---|---|---|---|---|
| 1 | 4%, 22% | 0%, 8% | 0%, 2% | 8%, 22% | 3-6%, 10-17% | 3%, 9% |
| 3 | 4%, 46% | 0%, 6% | 0%, 2% | 6%, 30% | 2-3%, 10-13% | 1%, 3% |
| 10 | 77%, 84% | 8%, 8% | 0%, 0% | 43%, 52% | 9-17%, 9-21% | 1%, 1% |
| 30 | 99%, 99% | 8%, 8% | 0%, 0% | 72%, 73% | 16%, 16-17% | 0%, 0% |

- **Rejected:** Refusing every fall of over 5 points stopped 61-72% with three rows, but also 13-17% of the better releases.
- **Tests:** `test_ranks_show_many_large_falls_with_three_positive_rows`, `tests/scoring/test_update_scorer.py::test_small_falls_do_not_add_up`
