# A restore repeated an erasure under another pseudonym

- **Found by:** a review of the known issues.
- **Symptom:** After the restore of an earlier backup, final reports named the erased member by a second pseudonym, and the one that `member erase` had printed named nobody.
- **Cause:** The access list had only the hashes of the erased credentials.
- **Fix:** Each erased hash is stored and listed with its pseudonym.
- **Not chosen:** Deriving the pseudonym. The credential changes with a rotation, and the ID and the time of enrollment can be guessed.
- **Cost:** Whoever has the access list and an earlier backup can link the pseudonym to the ID. That backup's scores allowed it already.
- **Test:** `tests/admin/test_erasure.py::test_restore_of_an_earlier_backup_erases_the_member_again_also_after_a_move`
