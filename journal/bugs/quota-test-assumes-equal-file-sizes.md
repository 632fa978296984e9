# The test of a member without disk space failed in one of three runs under load

- **Found by:** a full test run.
- **Symptom:** The test waited in vain for the member to stop, or found an alarm after it had stopped.
- **Cause:** Two wrong assumptions of the test; the supervisor was right in both cases. Members' files differ in size, so the first alarm
  can leave the tested member under 95% of the quota, and it then has no reason to stop. And a put succeeds once one peer has cleared the alarm,
  but makes the other peer raise it again until that one has defragmented too.
- **Fix:** The test grows all three files past the quota before it sets the quota, and waits until both peers have space before it writes and checks for alarms.
  Its file system is larger, since 24 MiB could be too little for the defragmentation even without the filler file.
- **Test:** `tests/supervisor/test_metadata_quota.py::test_member_without_disk_space_stops_until_it_can_defragment`.
