# A server behind a firewall cancelled another's clean stop

- **Found by:** a model tester of the core.
- **Symptom:** One of three servers accepted no connections. Another stopped cleanly with a witness, and still demanded `--confirm-disk` after its reboot.
- **Cause:** The blocked server's own requests reached the witness, which took it for a returned voter and revoked the token. The rebooted
  server could reach neither a valid witness nor a majority.
- **Fix:** A witness revokes its token only for a voter that has a leader now, and that answers a request on its `supervisor_port`.
- **Rejected:** Accepting a barrier through one reachable voter. An old copy of the disk could then start without contacting a witness,
  whose token would later confirm the copy of the stop.
- **Cost:** While a token is outstanding, the witness answers such a voter up to 0.8 s later.
- **Tests:** `tests/supervisor/test_reboots.py`: `test_voter_that_the_witness_cannot_reach_revokes_no_token` and
  `test_voter_without_a_quorum_is_no_spare_and_revokes_no_token`.
