# Slow members counted as overdue, and a stand-in opposed their own updates

- **Found by:** a tester of fairness.
- **How it showed:** Four of 20 members needed three rounds to train, and uploaded without a pause. They were overdue in 89 of 110 rounds. After their fraud had changed,
  their AUC on the release ended at 62, against 74 with the fix.
- **Cause:** The absence was counted from the base version of the last update.
- **Fix:** It is counted from the round that applied the update. Such a member also counts as present for a similar absent one.
- **Test:** `test_absence_of_a_slow_member_counts_from_the_arrival_of_its_update`.
