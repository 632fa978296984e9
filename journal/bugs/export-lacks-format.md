# Transformers 4 refused an export with frozen tensors

- **Cause:** The file had `layerfair.*` metadata, but no `format` entry.
- **Fix:** An imported model's header gets `format="pt"` if it has any other metadata, or if its source had that entry.
- **Models that an earlier release imported:** A version's digest covers its header, and an export is that version byte for byte.
  `model export` therefore writes a second file with the entry, if the header has other metadata and lacks it. That doubles the size of such an export.
- **Rejected:** Rewriting the export itself. Its SHA-256 would no longer be the digest in the reports, and `model replace` would publish another digest.
- **Test:** `tests/tensors/test_format_metadata.py`, and `test_export_of_a_released_deployment_keeps_its_schema_and_digest` in `tests/upgrade/test_released_data.py`.
