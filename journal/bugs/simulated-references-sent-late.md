# Simulated members sent their references later than real ones

- **Found by:** a review of the fix of [late references](reference-sent-late-or-never.md).
- **Symptom:** In `layerfair simulate` and the benchmarks, a member that left before it had compared a candidate with a release had no stand-in. On servers, it had one.
- **Cause:** The member loop had moved to sending after its first training, and `AggregatorStrategy` kept the earlier rule.
- **Fix:** A round's participants send theirs. [The paired comparison](../fairness-comparison.md) includes this change.
- **Test:** `test_members_send_references_after_their_first_training`.
