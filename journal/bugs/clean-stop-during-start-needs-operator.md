# A clean reboot during a server's start needed an operator

- **Found by:** a model tester of the metadata.
- **Symptom:** With one of three servers down, another got SIGTERM just after its start. After its reboot it asked for `--confirm-disk`.
- **Cause:** The start had used up the stored tokens, and a stop stored new ones only after a quorum.
- **Fix:** Every stop of a proven disk has witnesses, also during the disk's check and between two runs of etcd. If the check has only consumed
  valid tokens, the stop renews them with the same witnesses and position, so the record proves no more than before.
- **Rejected:** A new stop for every disk that counts as proven. A confirmed disk that still waits would skip its waits afterwards, and
  the enumeration then loses a write.
- **Cost:** Such a stop can take 2 s longer.
- **Tests:** `tests/supervisor/test_reboots.py::test_stop_during_a_start_has_witnesses`. `test_start_interleavings.py` enumerates stops of
  waiting servers and renewals.
