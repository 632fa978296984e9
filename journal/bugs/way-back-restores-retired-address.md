# The restore of 0.3 provisioned a machine that 0.4 had replaced

- **Found by:** a model tester of the fixes to the operator's tools.
- **Cause:** 0.3 reads the addresses from server-1's file, and `cluster replace` now edits only the target's.
- **Fix:** `cluster wait`, the last step of a replacement, writes an address that the status confirms to the other servers'
  directories.
- **Failed attempt:** Writing the generation when it was prepared retired healthy machines.
- **Cost:** `cluster wait` changes files. With a kit outside the deployment's directory it cannot, and the restore of 0.3
  still needs `--server`.
- **Test:** `tests/admin/test_kits_of_earlier_releases.py`,
  `test_file_that_the_restore_of_0_3_reads_lists_a_replacement_that_has_joined`.
