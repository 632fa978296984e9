# An empty disk never found its replaced peers

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The server waited for ever to rejoin.
- **Cause:** It knew only retired addresses, and learned only from peers that it dialled.
- **Fix:** Each supervisor's request carries the committed addresses.
- **Cost:** It learns them, and their revocations, up to 5 s after its start.
- **Test:** `tests/supervisor/test_replacement_announcements.py`,
  `test_empty_disk_learns_the_addresses_of_replaced_peers`.
