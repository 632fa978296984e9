# A restore marked good versions as discarded

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Versions 104 to 113 were listed as discarded, because 3 to 12 had been.
- **Cause:** The restore shifted the aggregator's discarded ranges by its offset, and an old one landed on published
  versions.
- **Fix:** Shifted ranges are clipped to the skipped numbers.
- **Cost:** Deployments that 0.3 restored keep their wrong ranges.
- **Test:** `tests/admin/test_restored_history.py::test_old_rollback_does_not_mark_later_versions_as_discarded`
