# Small falls of a member's scorer added up

- **Found by:** a review of the member's comparison.
- **Symptom:** Each release was not clearly worse than the previous scorer, although the last was clearly worse than the first.
- **Cause:** Only the deployed file was compared.
- **Fix:** After a fall, the better scorer is kept in a hidden file beside it, and a release that scores below the deployed scorer must not be clearly worse than that one either. Applied to every release, that rule kept a poor scorer against a better one.
- **Cost:** One more file, and one more comparison while it exists.
- **Open:** A second rule now stops 80% of large falls with ten positive rows, instead of 22%, but fewer rows cannot show one. See [the interval](../member-scorer.md#the-interval), and `test_large_fall_is_mostly_detected_with_three_positive_rows`.
- **Test:** `tests/scoring/test_update_scorer.py::test_small_falls_do_not_add_up`
