# The worst-off member was relaxed because its first loss was high

- **Found by:** a model tester of aggregation.
- **How it showed:** An honest member with harder rows started at loss 1.5, and the others at 1. It was relaxed at 1.54,
  and its loss then rose to 2.09.
- **Cause:** Whether training had harmed a member was judged against the median first loss.
- **Fix:** A member that reported no later than most is judged against its own first loss. A later member's first loss
  may already include the harm, so it keeps the median.
- **Failed attempts:** With every member's own first loss, a member with inverted labels that joined in round 3 blocked
  50 of 60 rounds.
- **Cost:** None measured on eight tasks, on a prototype. A later run found an [attack](policy-fixes-lower-three-tasks.md) that went unnamed, which is fixed.
- **Test:** `tests/aggregation/test_protected_members.py`.
