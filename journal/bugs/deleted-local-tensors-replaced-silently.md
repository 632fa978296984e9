# A rollback silently used later local tensors if their file had been deleted

- **Found by:** A model tester of the fixes for 0.4.0.
- **Symptom:** After `evaluated-2-*` was deleted, a rollback to version 2 loaded the next file, which included discarded training.
- **Cause:** The directory's listing could not tell a deleted file from a version that the member had skipped.
- **Fix:** `saved-versions.json` names the files that have not expired. A missing one is refused like a damaged one.
- **Cost:** One more small write per round for members with local tensors. Files that were deleted before the upgrade are not known.
- **Test:** `test_a_rollback_substitutes_missing_tensors_only_on_request`.
