# The file sweep's list of files lacked the marker of an unproven peer

- **Found by:** one full run of the tests.
- **Symptom:** The sweep on five servers failed in its set-up, on the unknown file `unproven-peer-v1-0-0-3`.
- **Cause:** Two servers started after the other three had a quorum, and marked each other. Such a marker stays, but is not read once the
  server's position has advanced. Most starts create none.
- **Fix:** The sweep lists it with the files that do not always exist, and damages it as part of `all`.
- **Cost:** None.
- **Test:** `tests/faults/test_file_sweep.py`
