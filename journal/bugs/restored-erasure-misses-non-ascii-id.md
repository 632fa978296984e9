# After a restore, an erasure left a non-ASCII ID in a report

- **Found by:** a model tester of the core.
- **Symptom:** The erasure finished, but a report and every new backup named "Crédit Nord".
- **Cause:** A restore writes the renumbered records with `\u` escapes. The eraser decodes only records that contain the
  ID, and searched for its UTF-8 spelling alone.
- **Fix:** It searches for both spellings, which also covers deployments that are already restored.
- **Test:** `test_escaped_spelling_of_an_id_is_rewritten`.
