# `layerfair verify` reported violations on a correct deployment

- **Found by:** a tester of the operator's tools.
- **Symptom:** With `min_updates = 4` and no fault, it reported `P3.data_lost`. After a change of `report_visibility` or `release_approval` during the run, it reported privacy violations or a lost release.
- **Cause:** A round that a restore leaves with [too few updates](restore-bypasses-min-updates.md) rejects them by removing their members, and the checker took every removal for lost data.
  It also judged the whole history by the first status's settings, and the manual forbade changing only two of them.
- **Fix:** Such a round [removes nobody](too-few-updates-delete-history.md). If a status shows that one of five settings changed, the checker refuses a history with violations, and names the setting.
- **Test:** `tests/verification/test_history_checks.py::test_changed_setting_is_named_instead_of_violations`.
