# `round_count` counted updates that were in no version

- **Found by:** a model tester of the client library.
- **Symptom:** A loop with `round_count=4` stopped with 2 committed updates.
- **Cause:** Every receipt counted, although the loop's next update superseded a late one.
- **Fix:** With `round_count`, the loop only evaluates while its last update awaits a version.
  Since 0.5.0, a rejected update [counts](refused-updates-exceed-privacy-budget.md).
- **Failed or rejected:** Counting distinct rounds and training more was rejected, because it [spends more privacy
  budget](refused-updates-exceed-privacy-budget.md).
- **Cost:** No fresher update in place of a late one.
- **Test:** `tests/torch/test_torch_loop_accounting.py::test_round_count_counts_late_and_rejected_updates`
