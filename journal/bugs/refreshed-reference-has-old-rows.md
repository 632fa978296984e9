# A refreshed reference described old rows

- **Found by:** an independent tester.
- **Symptom:** A running loop's inputs moved from a mean of 0 to 50 in version 4. The reference that it sent in version 8 had a mean of 0, and stayed for up to 144 versions.
- **Cause:** The sampler started its next sample right after a reference, and stopped at 1,000 rows. Each refresh was a whole interval old.
- **Fix:** A sample that is full, or has stopped growing, is renewed after eight trainings. The previous one is used until the new one has half of its rows.
- **Cost:** A member with a full sample copies rows in one training of eight, instead of once for each reference. A sample can still be eight trainings old, or older if they have few rows.
- **Rejected:** Discarding the sample when a reference is due: a member with one small batch in each training would send a reference of 64 rows.
- **Test:** `test_sample_of_a_long_loop_has_recent_rows`.
