# Transformers 4 refused an export with frozen tensors

- **Cause:** The file had `layerfair.*` metadata, but no `format` entry.
- **Fix:** An imported model's header gets `format="pt"` if it has any other metadata, or if its source had that entry.
- **Still open:** Models that an earlier release imported. A version's digest covers its header, and an export is that version byte for byte.
  `model replace` with a file from `save_initial_model` adds the entry.
- **Test:** `tests/tensors/test_format_metadata.py`
