# A restore from a read-only kit failed obscurely without a home directory

- **Found by:** a model tester of the fixes to the operator's tools.
- **Cause:** A restore records its version numbers and certificates in the kit or in the user's state directory, and
  could write neither.
- **Fix:** It is still refused, before it writes anything, but the error names both ways out.
- **Rejected:** Continuing with a warning would let a second restore use the same version numbers.
- **Cost:** Unlike with 0.3, such a user must set `XDG_STATE_HOME`.
- **Test:** `tests/admin/test_kits_of_earlier_releases.py`, `test_restore_that_can_record_nothing_names_the_setting`.
- **Reviewed again:** The refusal stays. Recording only in the new directory fails the same way as a warning, because a second
  restore from the same source cannot find that directory. Nothing is lost, and one variable or a writable copy ends it.
