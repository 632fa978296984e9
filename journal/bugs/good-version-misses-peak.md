# With few reports per round, a release can miss the best version (open)

- **Found by:** the project's scripted declines.
- **How it showed:** Losses fall until version 23 and then rise. With one report of ten members a round, the release has 1.45 times
  the best loss. With 30 of 600, it has 1.06 times. Four other cases find the peak.
- **Cause:** Only the guard's good version and the averages become candidates, and the guard estimates absent members' losses.
  With one report a round, the good version moves from 19 to 24, because only a quorum of several rounds can move it. With 30 of 600,
  it follows a rise of 1% a version up to 31.
- **Why it stays:** A round's reports come from other members than the previous round's, so they cannot rank adjacent versions. Only
  comparisons can, and one of every version near the peak costs each member a whole download and an interval. No such search was
  built. [Earlier options](../release-decision.md#versions-as-candidates).
- **Test,** expected to fail: `test_best_version_is_released_despite_few_reports_per_round` in `tests/known_issues/test_open_guard_bugs.py`.
