# With etcd 3.4, a restart after a NOSPACE alarm made intact databases diverge

- **Found by:** a model tester of the metadata.
- **Symptom:** A server that restarted between the end of the alarm and the next write was 1-10 revisions ahead. All three reported an undecided dispute.
- **Cause:** 3.4 stores the end of the alarm at once, and its applied index only with a write. The restarted member replayed the refused puts
  without the alarm. The others could not outvote it, because their defragmented files counted as copies.
- **Fix:** The server that ends the alarm writes `cluster/alarm-end` at once. A file stays independent, and keeps its digest, across its own
  defragmentation. So a member that crashes between those two entries is outvoted, and rejoins.
- **Cost:** One write for each alarm and server.
- **Tests:** `tests/supervisor/test_metadata_quota.py`: `test_restart_after_the_alarm_replays_no_refused_put` and
  `test_servers_resume_after_their_defragmentation_and_a_restart`.
