# An interrupted `cluster replace` left the dead URL in kits

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After the command was run again, 581 of 601 kits had the old URL.
- **Cause:** The configuration was written first, so the second run took the new URL for the old one.
- **Fix:** The replacement's record lists every URL that the server has had, and is written first. The kits of named
  credentials are updated too.
- **Cost:** None.
- **Test:** `tests/cluster/test_replacement_commands.py::test_interrupted_replacement_is_completed_in_every_kit`
