# A second restore lowered or reused version numbers

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A member received version 208 from a restored older backup, then 169 from a newer one. Restoring one
  backup twice gave the same numbers to other weights.
- **Cause:** No directory recorded the numbers that a restore had issued.
- **Fix:** A restore records its first version, the time and `round_seconds` in the old and the new administrator kit,
  under a lock. The next one applies its formula to these marks too. `cluster set round_seconds` adds a mark as well.
- **Rejected:** Raising `published_version` in `roster.json` would let a stale list count as the later one.
- **Cost:** Numbers jump further. A restore by 0.3 left no mark, and counts only if it wrote the `--from` directory,
  whose renumbered backup then stands in.
- **Remainder:** A restore from an unlinked copy of the directory saw no mark.
- **Replaced in 0.5:** [Version numbers follow the clock](../restore-version-numbers.md#numbers-from-the-clock), and nothing records `round_seconds`.
- **Test:** `tests/admin/test_restored_versions.py::test_unlinked_restores_follow_short_rounds_that_were_set_through_the_http_api`
