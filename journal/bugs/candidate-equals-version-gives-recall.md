# An average of one version was a second report of its weights

- **Found by:** a model tester of the clients.
- **Symptom:** From the anonymous reports of a round and a candidate, a member derived a new member's recall and precision: 0.567 and 0.583, for 0.573
  and 0.578.
- **Cause:** Every candidate with a step counted as new weights. The average has one version with `release_interval=1`, after a restart of the
  average, and after steps of zero.
- **Fix:** A candidate records `is_single_version` if its average has so few distinct versions that the latest gets a weight above 0.8, or if it has
  the release's digest. Anonymous reports of it and of its release then have no recall, precision or named scores. [Equal scores of other
  weights](equal-scores-give-new-member-score.md) remain open.
- **Failed or rejected:** Comparing digests with the version misses most cases, because the step is rounded. With the default interval, the second
  version has the weight 0.91, so a count of one is too narrow as well.
- **Cost:** One more stored field, written only for such candidates. Earlier candidates keep their statistics.
- **Replaced:** Since 0.5, [anonymous statistics](../anonymous-reports.md) use the published scores alone, and this rule is deleted.
- **Test:** `tests/rounds/test_visibility.py::test_unpublished_values_of_other_members_change_nothing`.
