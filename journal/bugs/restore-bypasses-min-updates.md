# The round after a restore aggregated fewer than `min_updates` updates

- **Found by:** a model tester of the clients.
- **Symptom:** With `min_updates = 3`, two members uploaded their training of a version that a rollback had discarded. The round closed,
  rejected both, and published a step from the third update alone. The guard's restores did the same.
- **Cause:** The schedule counts admissions, and only the plan after the close looks at their base versions.
- **Failed attempt:** Leaving such updates out of the count (17d26e9). A loop with `round_count` waits for its update's round before it trains
  again, so the round and its members waited for each other for ever. An existing test showed that stall, and was wrongly adapted. A tester of the
  fix found it, and both the change and the test's edit are undone.
- **Fix:** The round closes as before. If fewer than `min_updates` of its updates apply, it rejects them all and publishes the same weights.
- **Cost:** Those members lose one training. At first they [lost their history](too-few-updates-delete-history.md) too.
- **Test:** `tests/coordinator/test_guard_inputs.py::test_round_after_a_rollback_closes_and_aggregates_no_fewer_than_min_updates`
