# The structural check reported damage in a busy database

- **Found by:** a model tester, as a lead.
- **Symptom:** 17% to 31% of single walks of a live database reported a malformed page. Three equal results made the server rejoin
  needlessly, and unequal ones hid real damage. After a snapshot or a defragmentation, a server also reported its file as unchecked for
  up to a minute, and a starting peer could not compare with it.
- **Cause:** etcd reuses the pages of an earlier transaction during a walk. Only the comparison, once a minute, checked a new file.
- **Fix:** An error counts only if the file's transaction ID has not changed since the walk read the root. Otherwise the walk resumes
  at the last valid key, from the new root. A new file starts a comparison within a second.
- **Rejected:** Ignoring every walk during which the ID changed. No walk of a large, busy database would ever count.
- **Cost:** One `stat` call a second.
- **Test:** `tests/supervisor/test_malformed_databases.py`, `test_walks_of_a_busy_database_find_only_real_damage` and
  `test_file_that_a_defragmentation_replaced_is_checked_at_once`.
