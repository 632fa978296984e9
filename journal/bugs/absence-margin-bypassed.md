# A tie, a change of the metric or another group's earlier absence, cancelled the margin for absent members

- **Found by:** a model tester of the fix in [long-absence-release-falls](long-absence-release-falls.md).
- **How it showed:** With three of ten members absent and the others' accuracy unchanged, nine tiny gains in loss were released, and the absent
  group fell from 89% to 41%. And once a group that had left before the release was revoked, a gain of 0.04 points won, although a second
  group had missed 11 candidates. When the members that reported `auc` left, so that accuracy decided, every candidate won.
- **Cause:** Only the first metric had a margin. The margin was also the growth of one stored number, whichever members it had been paid for.
  A change of the metric deleted every member's record.
- **Fix:** The next metric gets the same margin, in its own clear changes. Each member's record has the count of candidates that it had
  missed at the release, and only later ones count in the constant rate. In earlier data, that count is 0. The part of the margin that
  depends on the scores is still one number, because counting it by member cost `wrong-labels` up to 9.5 points.
  After a change of the metric, absent members keep their counts and their distances to the median.
- **Cost:** If over k members are always in a long absence, also in turn, each release needs a gain of up to a quarter of a point per candidate
  since the last. A test that let 0.2 points win there now uses 0.26. In replays, `long-absence` does not change (20 seeds). The last
  release's worst 10% change by -0.3 ± 0.3 in `wabash-adamw` (8), -0.5 ± 0.5 in `wrong-labels` (12), -2.2 ± 1.4 in `fraud` (4), and by at most 0.2 in eight other tasks.
- **Test:** `test_margin_for_absent_members_also_applies_after_a_tie`, `test_absent_members_keep_their_margin_if_the_metric_changes` and
  `test_earlier_absence_of_another_group_does_not_cancel_the_margin`.
