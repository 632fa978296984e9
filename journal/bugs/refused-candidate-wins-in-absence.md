# Weights that a group had refused won as soon as that group missed one candidate

- **Found by:** a model tester of the clients, on a real server.
- **Symptom:** A candidate took ten of 60 members from an AUC of 90 to 60, and lost. They missed the next one, of nearly the same weights, which won. The release listed nobody, and their loaders accepted it.
- **Cause:** A decision kept nothing of a lost candidate's falls, and the margin for absent members is zero at first for those above the median.
- **Fix:** `ReleaseState.refused_falls` keeps each clear fall on a lost candidate whose median gain was not negative. It ends when the member evaluates another candidate, when that training is discarded, or with a release.
  Over k such members use the three delays of rule 5. The next winner lists all of them, so their loaders refuse it.
- **Not chosen:** Refusing until they return. An absence of days would then stop the releases of all present members, on the evidence of one old candidate.
- **Cost:** Up to three candidates' delay. A member can be listed although the winner has recovered, until it evaluates another winner. The decision state has one more field.
- **Limit:** A fall that is clear [only for a group](group-of-small-members-falls.md) is not kept.
- **Test:** `tests/aggregation/test_refused_falls.py`.
