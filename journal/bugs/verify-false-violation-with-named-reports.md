# `verify` reported violations with named reports

- **Found by:** a model tester of access control
- **Symptom:** It claimed that release reports had changed.
- **Cause:** Two readers' reports differ in `own_result`.
- **Fix:** The comparison omits that field.
- **Cost:** None.
- **Test:** `tests/verification/test_verify_command.py`,
  `test_named_reports_and_ids_that_equal_layer_names_are_no_violation`.
