# A copy of an uncommitted version kept updates that were rejected later

- **Found by:** a review of the code for several models.
- **Symptom:** `models add --from` copied the latest published version. An abort or a retirement could then reject that round's updates, which stayed in the copy (P1).
- **Cause:** The copy refused only versions that were already aborted.
- **Fix:** The default is the last committed version. A request that needs the uncommitted one gets 503, which the command retries. That includes `--with-history`, since only the latest version has a history.
- **Test:** `tests/models/test_named_models.py::test_copy_has_only_committed_updates`.
