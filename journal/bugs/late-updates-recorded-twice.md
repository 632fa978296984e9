# `late-updates.json` could list one update several times

- **Found by:** a model tester's lead.
- **Symptom:** Each change of an update's round, as after a restore from a backup, added an entry. The last one counted, so answers were right,
  but the others displaced older updates from the 500 entries.
- **Cause:** Entries were only appended.
- **Fix:** A new entry replaces those of its base version.
- **Cost:** None.
- **Test:** `tests/client/test_client_lineage.py::test_repeated_records_of_one_update_evict_no_other`
