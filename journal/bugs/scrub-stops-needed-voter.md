# A scrub stopped a voter that the majority needed

- **Found by:** a model tester of the core.
- **Symptom:** The link between two of three servers was cut, and rounds continued through the third. Its scrub found a damaged Raft log,
  and it stopped etcd. Rounds stopped until the link returned. Nothing was lost.
- **Cause:** The damaged server counted the voters that it reached, and not whether they reached each other.
- **Fix:** A report lists the peers whose supervisors did not answer its server. The damaged server stops etcd only once one voter reaches
  a majority of voters without it.
- **Cost:** One optional field in the report. A repair can start up to 5 s later.
- **Limit:** The list is up to 5 s old, and covers only `supervisor_port`. If only `etcd_peer_port` is blocked between the others, the server
  still stops. It counts as failed then, and the other two are no connected majority.
- **Test:** `tests/supervisor/test_partial_partitions.py`, `test_damaged_voter_runs_until_the_others_reach_each_other`.
