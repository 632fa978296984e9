# A replacement retired a needed machine after one missed heartbeat

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A replacement waited for a server that repaired an empty disk. A pause of the old machine for 4 s, or a
  `model replace`, ended the wait. The old machine exited for good, and committed versions were unreadable.
- **Cause:** An old machine without heartbeats counted as stopped by the operator.
- **Fix:** A silent machine is retired only if a majority of other servers holds its shards, which suffices to rebuild every
  object, or if the new machine has its disk. Otherwise the new machine waits for `layerfair server DIRECTORY --give-up-shards`.
- **Rejected:** A timeout, or a refused connection: a restart looks the same.
- **Cost:** On three servers, a dead machine is replaced only once both others hold their shards, or after that command.
- **Test:** `tests/supervisor/test_replacement_announcements.py`,
  `test_silent_machine_is_not_retired_while_another_needs_its_shards`.
