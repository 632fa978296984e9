# A server that 0.1.0 provisioned never rejoined after its peers were replaced

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With an empty disk it stayed `degraded`, and logged nothing.
- **Cause:** Without a stored identity it waited for a peer's heartbeat, at retired addresses. The supervisor's port, through which
  peers [announce their addresses](empty-disk-forgets-replaced-peers.md), opened only after that wait.
- **Fix:** The port opens first, and the wait is logged. etcd still starts only after the confirmation.
- **Test:** `tests/supervisor/test_replacement_announcements.py`,
  `test_empty_disk_of_the_first_release_learns_the_addresses_of_replaced_peers`.
