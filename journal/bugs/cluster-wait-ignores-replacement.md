# `cluster wait` succeeded before a replacement had joined

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Machines that were replaced in turn, as documented, overlapped, and committed versions were lost.
- **Cause:** The old machine was still healthy, and the command knew of no new one.
- **Fix:** `cluster replace` records the generation and the deployment's ID in the administrator kit. `cluster wait`
  requires every server to report that generation as healthy, and names the file to delete for an unused replacement.
- **Rejected:** Comparing URLs misses a replacement at the same address.
- **Cost:** A replacement that is never started blocks `cluster wait` until its file is deleted. A kit that was copied
  elsewhere before `cluster replace` has no record.
- **Test:**
  `tests/cluster/test_replacement_commands.py::test_only_a_started_replacement_retires_a_machine_and_wait_awaits_it`
- **On the servers:** Heartbeats and the status carry the machine's generation. While its predecessor runs, a
  replacement commits its generation only once all other servers are healthy, in a transaction that compares every
  address. Waiting despite a dead predecessor would deadlock two replacements among five servers. Test:
  `tests/supervisor/test_replacement_announcements.py`,
  `test_running_machine_is_retired_only_once_the_others_are_healthy`.
