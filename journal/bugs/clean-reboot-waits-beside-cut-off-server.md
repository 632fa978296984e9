# A clean stop counted a cut-off server as a spare

- **Found by:** a model tester of the core.
- **Symptom:** Of five servers, one was down and one was cut off from Raft. A third got SIGTERM, stored no tokens, and waited for an operator after its reboot.
- **Cause:** The stop took three running peers for a majority.
- **Fix:** It has witnesses unless the others commit a barrier within 2 s. Any f voters are safe witnesses, since every majority of the others
  includes one, so it takes the best connected ones.
- **Rejected:** Counting the peers that report working links. That misses a stalled disk, a frozen etcd and dropped connections.
- **Cost:** One Raft entry for each stop beside a majority.
- **Test:** `tests/supervisor/test_reboots.py::test_voter_without_a_quorum_is_no_spare_and_revokes_no_token`. The enumeration lets a stop choose
  any witnesses, however many peers run.
