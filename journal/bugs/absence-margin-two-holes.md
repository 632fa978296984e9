# Absent members with rows of one class had no margin, and an unapproved winner cancelled it

- **Found by:** a model tester of the clients.
- **Symptom:** After three of ten members with rows of one class had left, ten candidates were released by 0.02 points each. With manual
  approval, a candidate won by 0.2 points against release 1, although three members had missed ten candidates since.
- **Cause:** Only members with a score in the deciding metric had a count of missed candidates. And every winner restarted the margin,
  although the next candidate is compared with the old release until a winner is approved.
- **Fix:** The decision state counts the absences of members with rows but without that score (`unscored_members`). They get the part of the
  margin that grows at a constant rate, since they have no distance to the median. A winner's counts and scores are kept in `winner`, and take
  effect when it is released, also after a late approval.
- **Failed or rejected:** Giving such members the median as a score would shift the ranking of the worst-off. Counting them while they are present
  would lower the margin for the others, so the larger of the two margins applies.
- **Cost:** Such members delay small gains like any others. Two more stored fields; in earlier data, they are counted from their next evaluation
  of a candidate. The evaluations of the find were scripted, so the effect on a trained model is not part of it.
- **Test:** `tests/aggregation/test_absence_margin.py` and `tests/releases/test_manual_absence_margin.py`.
