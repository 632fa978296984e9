# Servers that were killed during their first start never formed a cluster

- **Found by:** a model tester, as a lead. A model developer reproduced it.
- **Symptom:** All three servers were killed within 50 ms of the creation of their Raft logs. After a restart, none became ready.
  With one complete log, they recovered.
- **Cause:** etcd creates its log before it stores the member list there. It resumes from such a log without peers, and starts no election.
- **Fix:** A founding server deletes a log that has only its header: no entry, no vote, and no other bytes. It is then checked like an unused disk.
- **Cost:** One more read of the log in a restart before the first quorum.
- **Also tried:** Seven power losses of all servers during or just after a defragmentation, and one just after a purge of the log, with
  etcd 3.5. Each time all servers became ready, and the acknowledged update was kept.
- **Test:** `tests/supervisor/test_interrupted_first_start.py`
