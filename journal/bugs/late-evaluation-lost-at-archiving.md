# An evaluation just before its version is archived misses the next reports (open)

- **Found by:** a model tester of the core.
- **Symptom:** A member evaluated version 8 at 10% after round 42. Lowering `max_staleness` then archived that version, and round 44
  had a `worst_decile` of 0.8125 instead of 0.1.
- **Cause:** `rounds/last_known.py` assumes that the last commit has seen all evaluations of archived versions, but their window closes later.
- **Fix:** None yet.
- **Test:** None yet.
