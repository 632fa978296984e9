# `model export` of a retired model included rejected updates

- **Found by:** a model tester of several models.
- **Symptom:** The export was of a version whose updates the retirement had rejected, and neither it nor `model list` said so.
- **Cause:** The list of versions omitted `is_aborted`, and the command took the highest number.
- **Fix:** The list marks such a version. The export skips it, and says so if it is requested by number.
- **Test:** `test_export_of_a_retired_model_skips_the_version_with_rejected_updates`.
