# Listing the versions took longer than a round (fixed)

- **Found by:** the seeded campaign `processes`, intermittently, before release 0.5.0.
- **Symptom:** With one of three servers killed, the campaign exported none of the 24 listed versions. Its final export then timed out for 60 s.
- **Cause:** To rank the versions, `GET /v1/admin/versions` read 20 rounds one after another, each with a read that a majority confirms.
  On a busy machine a listing took 0.6 to 1.3 s, and a round 0.6 s. The campaign exported the oldest version first, and listed the
  versions again after each 404. During that listing the next version expired, and so on for all 24.
- **Wrong guesses:** a lost archive segment, or a listing that fails for good. No data was lost. The final export asked the killed
  server, which a failed trial does not restart.
- **Fix:** `RoundLookup.iterate_rounds` reads ten rounds at once. The campaign confirms all expiries with one listing at the end, and fails
  if a version that is still listed returned 404. It prints the last failed responses and the servers' logs of a failed fault.
- **Tests:** `tests/admin/test_best_version.py`, `tests/faults/test_testbed.py`.
