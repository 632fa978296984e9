# One liar among 40 offset more than 2.5 points

- **Found by:** a model tester of releases
- **Symptom:** With skewed row counts, a member that posed as new got a candidate released that cost all others 3
  points.
- **Cause:** Its credit was divided by the sum of the weights, about 28, instead of by 40.
- **Fix:** Divide by the number of members.
- **Cost:** An honest new member gets less credit when row counts are skewed.
- **Test:** `tests/aggregation/test_release_decisions.py`,
  `test_liar_offsets_no_more_among_members_with_skewed_row_counts`.
