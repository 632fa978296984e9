# `verify` reported a member ID that equalled a layer name

- **Found by:** a model tester of access control
- **Symptom:** With the IDs 1 to 12 and a `Sequential` model, it listed 66 privacy violations.
- **Cause:** It searched the whole JSON text for each ID.
- **Fix:** It skips field names, and the fields that hold names of layers, tensors and states.
- **Cost:** None.
- **Test:** `tests/verification/test_verify_command.py`,
  `test_named_reports_and_ids_that_equal_layer_names_are_no_violation`.
