# After a restore, a new model's first version got no attachments

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The release of a pretrained model that was added after a restore had no `preprocessing.json`, and that could not be corrected.
- **Cause:** A version counted as untrained only if it had the schema's version number, which a restore does not renumber.
- **Fix:** A version is untrained if its lineage has no round of training.
- **Test:** `test_untrained_version_gets_an_attachment_after_a_restore`.
