# A power loss after `model export` could lose the exported file

- **Found by:** a model tester of the operator's tools, once.
- **Cause:** The file was synced, but not its rename.
- **Fix:** The command syncs the directory.
- **Cost:** None.
- **Test:** `tests/admin/test_export_durability.py`, which records the syncs and cuts no power.
