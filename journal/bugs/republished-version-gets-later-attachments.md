# A version that a rollback republished could be released with later attachments

- **Found by:** reading the code.
- **Symptom:** After a change of the preprocessing and a rollback to before it, `model release` of the new version would pair the old weights with the new file.
- **Cause:** A version's files are chosen by its number, and a rollback or a restore gives old weights a new number.
- **Fix:** `model release` refuses such a version, and names the original. Choosing the files by the lineage would have changed those of existing releases.
- **Test:** `test_republished_weights_are_not_released_with_later_attachments`.
