# One positive row can decide the best version (open)

- **Found by:** a model tester of release 0.3.0.
- **Symptom:** With no release, `model export --best` chose a version with 8 points less recall at eleven members, because it found the only
  positive row of a twelfth.
- **Cause:** Versions are ranked by the balanced accuracy of their worst 10%, which is one member among so few. That row changes it by 50 points.
- **Why it is open:** The ranking reads the reports' summaries, whose scores are the same whether that member missed one row or a thousand,
  and in the second case the choice is right. Ranking by the mean would give up the worst-off. A fix needs each member's sampling error,
  from a new stored field or from 20 whole reports for each `model list`. Neither was attempted. Comparisons of candidates weigh members by their rows.
- **Test,** expected to fail: `tests/admin/test_best_version.py::test_one_positive_row_does_not_decide_the_best_version`.
