# One positive row can decide the best version (fixed)

- **Found by:** a model tester of release 0.3.0.
- **Symptom:** With no release, `model export --best` chose a version with 8 points less recall at eleven members, because it found the only
  positive row of a twelfth.
- **Cause:** Versions were ranked by the balanced accuracy of their worst 10%, which is one member among so few. That row changes it by 50 points.
- **Fix:** `rounds/ranking.py` reads each member's scores and row counts. A member is presumed to gain what the others gain, measured as for
  a candidate, unless its own score differs from that by more than its sampling error, 1 / sqrt(effective rows). Versions are ranked by the
  worst 10% of these scores, and a tie goes to the next metric. The comparison with a stalled release had the same fault, and uses the same code.
  That hid falls which many small members shared, so it [now applies](releases-weight-members-by-rows.md) only to one or two rows. The figures below precede that.
- **Cost:** `model list` decodes 20 whole rounds. That took 0.2 s of CPU time with 600 members, and 2.3 s with 5,000 (one run each).
- **Tests:** `tests/admin/test_best_version.py`.

## Measurements

We simulated 20 versions, and members with 1 to 400 positive rows, log-uniformly. Each version moves all true recalls by a normal amount
(deviation 5 points), and each member's by its own. The table has the points of true worst-10% balanced accuracy that the chosen version
loses to the best one, as the mean of 150 seeds (40 with 100 members). Standard errors are 0.1 to 0.3.

| Members | Deviation of a member's own change | By the worst 10%, as before | By the mean | Now |
|---|---|---|---|---|
| 12 | 0 | 1.9 | 1.4 | 0.7 |
| 12 | 5 points | 2.3 | 2.0 | 1.2 |
| 12 | 15 points | 2.9 | 2.9 | 2.0 |
| 100 | 5 points | 1.7 | 0.5 | 0.4 |

## Considered, but not built

- **A tournament of whole candidate decisions.** Two versions that 150 of 600 members evaluate share about 37, under the quorum of 61.
  The decision also clips the one member that really misses a thousand rows.
- **Weighting the worst 10% by rows.** A member that misses all of its ten positive rows would hardly count, although that is no noise.
