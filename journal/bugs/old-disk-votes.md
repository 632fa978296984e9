# A reverted disk voted, and the intact copy was deleted

- **Found by:** a model tester of storage.
- **Symptom:** A member received version 2 after 7, and version 3 got a second digest.
- **Cause:** Only peers recorded a position. Two seconds after f + 1 disks were present, the server voted without the
  one peer that knew better.
- **Fix:** The position is also written to the server directory and to `/dev/shm`. A disk behind either never votes, and
  a peer's evidence is stored. Without the copy in memory, a server waits for a quorum of others, for all servers, for a
  majority of proven disks, or for `--confirm-disk`.
- **Rejected:** A longer timeout proves nothing. Waiting for absent peers at every start would need an operator after
  each restart of a process.
- **Cost:** After a reboot, without a running quorum and with a peer absent, an operator must confirm. The test that
  expected the intact server to adopt the forked history now expects it to exit with its files.
- **Not fixable:** A machine that is reverted with its memory has the state that it once had legitimately. If the peers
  that saw its later writes are absent, every reachable byte equals that of a run in which those writes never happened,
  and in that run it must vote.
- **Test:** `tests/supervisor/test_disk_evidence.py`, `test_reverted_disk_does_not_vote`,
  `test_evidence_of_a_peer_outlasts_that_peer` and
  `test_rebooted_majority_says_why_it_waits_until_its_disks_are_confirmed`.
- **Outside the failure model:** [The guarantees](../../docs/guarantees.md#reverted-machines) exclude the remaining case.
  `tests/supervisor/test_start_interleavings.py`, `test_fault_outside_the_failure_model_loses_a_write`, finds its loss.
