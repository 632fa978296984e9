# One server's flipped bit made another discard its disk

- **Found by:** a model tester of disk faults.
- **Symptom:** Two undamaged servers answered 503 for ever.
- **Cause:** `record.json` had no checksum, and a server discarded its metadata on one peer's word, without a quorum.
- **Fix:** The record has a checksum, and a damaged one counts as absent. Evidence only stops a vote. The evidence in a
  record of an earlier release, which has no checksum, is not stored.
- **Cost:** None. The record keeps format 2, whose readers ignore the new fields.
- **Test:** `tests/supervisor/test_disk_evidence.py`, `test_damaged_record_costs_no_other_disk`.
