# The restore of 0.3 provisions a machine that 0.4 has replaced

- **Found by:** a model tester of the fixes to the operator's tools.
- **Cause:** 0.3 reads the addresses from server-1's file, and `cluster replace` now edits only the target's.
- **Still open:** Writing a prepared generation to other files retired healthy machines, and no command edits the
  directory after a machine has joined. `docs/upgrades.md` says to pass `--server`.
- **Test:** An expected failure in `tests/admin/test_kits_of_earlier_releases.py`,
  `test_file_that_the_restore_of_0_3_reads_lists_a_replacement_that_has_joined`.
