# A restore reused version numbers if a server's clock was ahead

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With the server an hour ahead, a member received version 111 and then 101.
- **Cause:** The backup's age was the operator's time less the server's, and a negative age counted as 0.
- **Fix:** `backup create` stores the earlier of the server's time and its own. An age below -60 s is refused without
  `--last-version`.
- **Remainder:** A restoring machine whose clock was behind, by less than the backup's age, underestimated the lost rounds.
- **Second fix:** [Numbers from the clock](../restore-version-numbers.md#numbers-from-the-clock) do not depend on that age.
- **Test:** `tests/admin/test_restore_records.py::test_restore_allows_for_a_server_clock_that_was_ahead` and
  `tests/admin/test_restored_versions.py::test_first_version_exceeds_the_clock_and_every_known_version`
