# A returned server answered for a witness only after its next poll

- **Found by:** a full test run.
- **Symptom:** A server had stopped with one witness. The absent server returned and had a quorum, and then the witness was killed. The stopped server waited for it.
- **Cause:** A returned voter receives the revoked token with a request in which it says that it has a leader. It learned of the leader from a poll every 0.5 s,
  so the requests of its first comparison could still deny that. The next one came up to 5 s later.
- **First attempt:** The test waited for the token, and the manual stated the delay. That narrowed the promise.
- **Fix:** A read through the Raft log shows a leader too, so a starting server has the token before its database is verified.
  A server that kept running contacts its peers as soon as it sees a new leader.
- **Cost:** One request to each peer after each election.
- **Tests:** In `tests/supervisor/test_reboots.py`, with the periodic polls off: `test_witness_is_not_needed_after_the_absent_server_has_returned` and
  `test_resumed_server_answers_for_the_witness_without_a_poll`.
