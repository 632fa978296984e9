# With three or more successive groups, BatchNorm statistics became those of the second group alone

- **Found by:** a model tester of the fixes. The fix for [late-group-never-shapes-buffers](late-group-never-shapes-buffers.md) caused it.
- **How it showed:** Members started together (cron), and finished in three successive rounds. With feature means of 10, 0 and 10,
  `running_mean` fell to 0.31 instead of 6.67.
- **Cause:** A late update counted only if the buffer had not changed since its base version, and a mostly late round held the
  buffer for two rounds. In every job, the first group was held, the second changed the buffer, and the third was late.
- **Fix:** Holding is gone (`buffer_weights.py`). A round replaces a fraction F of the buffer, so version b keeps a share c, the product
  of 1 - F over the rounds since. An update from b with a weight of at most c gives a convex combination. F is the round's share of
  the updates that arrive during one training, judged by the latest median update of recent rounds. Members that start together get
  exactly equal weights, in any number of rounds. Without late updates, nothing changes.
- **Alternatives:** Accuracy in percent of a network with two BatchNorm modules, 12 members in three groups with shifted features,
  and five seeds, in rounds 6-20 and 41-60. Without late updates it is 83.4 and 86.2.

  | Rule | Three groups from cron | A fifth 1 round late | Two members 6 late | All 2 late | 0 to 4 late, half absent |
  |---|---|---|---|---|---|
  | Holding (before) | 63.5, 74.6 | 83.1, 86.3 | 83.2, 85.8 | 68.0, 84.8 | 66.9, 80.1 |
  | **A share for the median update** | 70.6, 85.2 | 83.1, 86.1 | 83.2, 85.8 | 64.9, 83.4 | 61.9, 79.2 |
  | A share for 95% of the updates | 70.6, 85.2 | 78.6, 86.1 | 64.7, 82.7 | 64.9, 83.4 | 61.6, 78.9 |
  | Each round's mean of absolute values (emulated) | 70.6, 78.1 | 82.6, 86.3 | 79.9, 85.7 | 71.1, 85.1 | 70.1, 80.6 |

  Absolute values do not fix this bug by themselves: the last group then determines the statistics. They also need every base
  version on every server.
- **Cost:** If most updates are late all the time, the statistics lag more: 1 to 1.4 points at the end, and 3 to 5 early. While weights
  are below one half, a change of 1 in an integer or boolean buffer is rounded away.
- **Still open:** A minority that is always later than the others does not contribute. Both rules that include it lowered the
  accuracy (third column), because its statistics, or everyone's, then describe older weights.
- **Test:** `tests/aggregation/test_buffer_averages.py`, where the late minority is an expected failure.
