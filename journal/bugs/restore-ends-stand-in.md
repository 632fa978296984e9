# A restore ended the protection of members that had just left

- **Found by:** the first fault campaign with stand-ins, whose absent member never got another after a restore.
- **Cause:** A member was overdue only while it had a stored update, and a restore drops those of the rounds that it discards.
  A group whose last updates were in those rounds had no stand-in for its whole absence, and the reports did not count it.
- **Fix:** Without a stored update, a member's absence counts from its last loss, and its priority in the stand-in is 1.
- **Test:** `test_member_whose_last_update_was_discarded_gets_a_stand_in`.
