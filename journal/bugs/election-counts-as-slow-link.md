# After an election, a server refused members for "slow links"

- **Found by:** CI, where `test_models_built_from_steps_equal_whole_downloads` failed once after a rolling restart.
- **Symptom:** A server that had not been restarted became ready, or seemed so, and answered 503 for a quarter of a second with the
  problem `slow_network`, on loopback. A loop of rolling restarts showed it 5 times in 141 restarts.
- **Cause:** The reads that waited for a dead leader and for the election started the timer of slow metadata. The first read
  under the new leader restored the contact, and only the next one stopped the timer. In between, the server was a slow follower.
- **Fix:** A new Raft term stops the timer, and a slow read is followed by a look at the term.
- **Cost:** A follower whose link really is slow serves members for 2.5 s more after each election.
- **Test:** `tests/server/test_metadata_monitor.py`
