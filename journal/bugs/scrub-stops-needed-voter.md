# A scrub stopped a voter that the majority needed

- **Found by:** a model tester of the core.
- **Symptom:** The link between two of three servers was cut, and rounds continued through the third. Its scrub found a damaged Raft log,
  and it stopped etcd. Rounds stopped until the link returned. Nothing was lost.
- **Cause:** The damaged server counted the voters that it reached, and not whether they reached each other.
- **Fix:** A report lists the peers whose supervisors did not answer its server. The damaged server stops etcd only once one voter reaches
  a majority of voters without it.
- **Follow-up:** A model tester of the fix stopped the rounds again with a blocked `etcd_peer_port`, and with a peer whose etcd kept exiting
  on a full disk. Reports now include the probes of that port, and only peers with a verified database count. A third tester froze a
  peer's disk, which no report shows, so each counted peer must also commit a barrier.
- **Cost:** Two optional fields in the report. A repair can start up to 5 s later, and waits while a needed peer's `etcd_client_port` is blocked.
- **Limit:** The reports are up to 5 s old.
- **Tests:** `tests/supervisor/test_partial_partitions.py`, `test_damaged_voter_runs_until_the_others_reach_each_other`,
  `test_damaged_voter_runs_while_a_peer_has_no_usable_etcd` and `test_damaged_voter_runs_until_a_peers_disk_resumes`.
