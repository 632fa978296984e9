# Thousands of erasures at once were slow, and could never finish

- **Found by:** an independent tester, who erased 679 and 2,350 members on three servers.
- **Symptom:** Rounds took 6-15 s instead of 1.4, and the erasures took 200 s after a pause. With over 2,340 ready erasures, etcd refused every pass.
- **Cause:** A pass decoded the recent rounds once for each member, and searched each record for each ID. It then read and deleted seven keys of every member in one transaction, which has room for 16,384.
- **Fix:** One rewrite of each round finds all members, and evaluations and updates are found by their keys alone. Each of the seven prefixes has its own transaction.
  A paused model's rounds are rewritten for 500 members at a time.
- **Result:** The 2,350 erasures finished about 170 s after the pause, on three shared cores.
- **Tests:** `test_keys_of_five_thousand_erased_members_are_deleted`, `test_one_search_finds_every_member_that_the_rounds_name`.
