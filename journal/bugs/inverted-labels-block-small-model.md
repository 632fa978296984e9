# One member with inverted labels blocked a small model (partly fixed)

- **Found by:** a model tester of aggregation.
- **How it showed:** In a logistic regression with 19 members, rounds 15 to 100 were blocked, and the others stayed at
  89.8% instead of 98%.
- **Cause:** There were two. The member's loss stayed in the protected range above the median first loss
  ([worst-off-member-relaxed](worst-off-member-relaxed.md)). And once it was relaxed, its priority could turn the target
  against all other members, so that the projection was zero.
- **Fix:** The member's own first loss is the reference, and the solver's last fallback is a target without the relaxed
  members. **Still open:** if the initial losses are far above chance (0.97 against 0.69, with 256 weights), the others'
  losses halve while that member's rises only 6%. It stays protected, and training stops at 87% instead of 97%.
- **Failed attempts:** No rule was found for the open case. An honest worst-off member at a Pareto-stationary model
  shows the same signs: opposed from the first round, a loss a few percent above its first, and a sum of losses that
  fell. Relaxing every such member brings back the other bug.
  Ending the protection at 5% above the first loss, instead of 20%, passes both tests, but only because their members' losses rise by 6%
  and 4%. With other angles and learning rates, it relaxes the honest member in 13 of 20 cases instead of none, and its loss ends at 1.35 to 2.3
  times the first instead of at most 1.13. With initial weights two or three times as large, it still leaves 3 of 6 regressions blocked.
- **Cost:** None measured on eight tasks, on a prototype.
- **Test:** `tests/aggregation/test_protected_members.py`. The open case is an expected failure.
