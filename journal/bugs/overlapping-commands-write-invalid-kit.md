# Overlapping commands for one name left an invalid kit

- **Found by:** a model tester of the operator's tools.
- **Symptom:** One of two parallel `credential add` or `member rotate` commands succeeded, and the kit got 401.
- **Cause:** The other command overwrote the credential that the servers had accepted.
- **Fix:** See `concurrent-rotate-admin-lockout.md`.
- **Cost:** Two different administrator kits with one `--output` still do not exclude each other.
- **Test:** `tests/admin/test_overlapping_commands.py::test_commands_that_write_one_kit_run_in_turn`
