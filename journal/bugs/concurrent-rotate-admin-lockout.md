# Overlapping rotations destroyed the administrator's credential

- **Found by:** a model tester of access control.
- **Symptom:** After four parallel `cluster rotate-admin` commands, the kit got 401 for good.
- **Cause:** One command replaced the pending credential after another had sent its hash.
- **Fix:** Every command that writes kits holds the administrator kit's lock from start to end, and a rotation reloads
  the kit under it. `cluster replace` takes the same lock, and now edits only `kit.json`: it used to write back the
  credential that it had read.
- **Cost:** These commands wait for each other, and say so. Revocations do not take this lock, so a stalled command
  cannot delay one.
- **Test:** `tests/admin/test_overlapping_commands.py::test_commands_that_write_one_kit_run_in_turn`
