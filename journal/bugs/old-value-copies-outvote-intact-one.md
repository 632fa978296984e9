# Two copies of a damaged value from before 0.4.0 outvoted the intact one

- **Found by:** a model developer, as what [a fix](corrupt-metadata-spreads.md) left open.
- **Symptom:** The only intact database was discarded.
- **Cause:** Those values have no checksum, and cannot be rewritten, because their revisions order evaluations.
- **Fix:** After the migration, a supervisor stores a 32-bit digest of the key, revision and content of each such value in one
  checksummed key, if all running servers, and at least a majority, agree on them. A comparison treats a value that fails its digest
  like one that fails its checksum.
- **Cost:** 11 bytes for each old value, and one scan on each server. Beyond about 380,000 old values nothing is stored. Reads do not
  use the digests, and damage that spread before the upgrade stays.
- **Test:** `tests/supervisor/test_metadata_scrubs.py`, `test_copies_of_a_value_without_a_checksum_outvote_nobody`. It replaces an
  expected failure that wrote its value into a new deployment, and uses the data of 0.3.0 instead.
