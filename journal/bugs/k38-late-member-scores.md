# Two revisions of an anonymous report gave a late member's scores

- **Found by:** a model tester of access control
- **Symptom:** The difference of the sums gave its recall and precision.
- **Cause:** Each late evaluation changed every statistic.
- **Fix:** Anonymous readers get `delayed_statistics`, which add late evaluations in groups of 11 for class scores and
  of 3 for named scores. Summaries and released versions use the same groups.
- **Rejected:** Omitting these scores from every later revision: most rounds of a large alliance have one, so members
  would lose them.
- **Cost:** Members' statistics omit up to 10 late evaluations, and the administrator's summaries of such rounds are
  larger. Accuracies are still disclosed, as P5 requires.
- **Test:** `tests/rounds/test_visibility.py`, `test_late_evaluations_enter_class_scores_only_in_groups`.
