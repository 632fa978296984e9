# Release decisions and the best version weighted members by their rows

- **Found by:** a model tester of fairness.
- **Symptom:** A candidate that took four small members of 20 from an AUC of 73 to 51 won at once. Six small members that joined 34 large ones
  stayed at 55 on the release, while the versions gave them 73. `model export --best` preferred a version on which many small members had fallen.
- **Cause:** A member's gain was weighted by its rows relative to the median member's. The ranking of versions also moved each score toward the
  others' trend by the member's own sampling error, which erased a fall that many small members shared.
- **Fix:** The weights are gone. Equal weights alone let members with one or two fraud rows decide, since their recall jumps by 50 or 100 points.
  `find_noisy_members` therefore omits those, unless they differ from the others as a group. Decisions and the ranking share that function.
  A candidate also loses for good if over k members each fall clearly.
- **Traps:**
  - A member's interval was zero for scores of 0 and 1, so one missed row was a clear fall. Its variance now comes from the mean of both scores.
  - Only members with many rows can show a small fall clearly. Without `excuse_levelling`, over k of them could block a larger gain of the worst-off for ever.
  - Without a confusion matrix, the number of fraud rows is unknown. A recall and the average precision then presume 1%. The AUC does not, because that would omit
    every member with up to 200 rows of a balanced task. [Its own values](auc-noise-without-matrix.md) now identify such members. A model reviewer found that their noise also counted as over k clear falls,
    and refused a better model for good in 10 of 100 runs. A single member's interval therefore presumes 1% in every metric, except for a delay.
- **Rejected:** Weights that rise to 1 when the small members change together. The late members then reached 68 instead of 73.
- **Cost:** See [the benchmark](../release-decision.md#equal-weights). The ranking no longer removes the noise of members with three or more rows of a class.
- **Test:** `tests/aggregation/test_release_member_sizes.py`, and `test_many_members_with_few_rows_decide_the_best_version`.
