# A short disk stall cost a large round its server, and a very slow CPU did not

- **Found by:** the [full-size runs](../time-table.md#what-stands-in-the-way), and a review of [a round's servers](../round-servers.md).
- **Symptom:** Writes of over 0.5 s marked a disk as failing. Its server was left out of the round at once, which cost 15-45 s at 5,000 members although the stall ended a second later.
  A server with a slow CPU was kept instead, however slow it was, and its solve has no hedge time.
- **Cause:** The kind of defect decided, and not how long it lasted.
- **Fix:** A large round keeps an owner whose CPU, disk or workers lag, until that has lasted as long after the close as a takeover would: 1 s for each 150 MB of an owner's rows.
  The rate is that of the one measured takeover, 7.8 GB in 50 s. A disk that really fails makes a stage fail, which ends the wait as before.
- **Cost:** A server that stays slow delays the round by up to twice the better choice. A coordinator whose own disk stalls for 4 s still resigns, and its successor leaves it out.
  **The gain was not measured at full size.**
- **Test:** `tests/compute/test_round_servers.py` and `tests/compute/test_interrupted_passes.py`. The former had expected a large round to omit a server with a failing disk or stalled workers.
