# A member that was added again was also counted as revoked

- **Found by:** a model tester that checked a record of requests against the promises
- **Symptom:** A report had 2 members and 1 revoked member, of 2.
- **Cause:** The commit fixed the count, and a late evaluation added the member.
- **Fix:** The commit stores the revoked IDs, and a revision subtracts those that it lists.
- **Cost:** None.
- **Test:** `tests/rounds/test_last_known_scores.py`, `test_member_that_is_added_again_is_not_also_counted_as_revoked`.
