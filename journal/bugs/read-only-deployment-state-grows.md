# Imported state files accumulated beside a read-only kit

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** A process that loaded releases with a read-only kit kept every file of local tensors that it had imported, beyond the limit of 500.
- **Cause:** Only a member loop deletes those files, and [the import](imported-best-versions-never-expire.md) expired only best versions.
- **Fix:** Unless the source is behind, the import deletes its unchanged copies of the versions' and candidates' tensors, and of a saved update,
  that the source no longer has, with their entries in `imported.json`. It never deletes `local.safetensors`.
- **Cost:** Each copy is read once more before it is deleted.
- **Test:** `tests/client/test_client_state_faults.py::test_an_import_deletes_the_copies_of_files_that_the_source_has_deleted`
