# A defragmentation without disk space crashed etcd again and again

- **Found by:** a model developer, from a tester's lead (etcd's issue 18810).
- **Symptom:** At the quota, with less free disk than the database, etcd 3.4.23 crashed 2 s after each start. The crashes looked
  like damage, so after three the server discarded an intact member.
- **Cause:** The supervisor asked for a defragmentation, which writes a copy, without checking the free space.
- **Fix:** It checks first, and logs how much it needs.
- **Cost:** etcd can overstate the bytes in use until its next write or restart, so a copy that would fit may be refused.
- **Test:** `tests/supervisor/test_etcd_bugs.py`, `test_defragmentation_without_disk_space_does_not_crash_etcd`.
- **Related lead:** After a crash in a compaction, a member's revision can fall (issue 17780). The comparison at its start
  [already finds that](diverged-metadata-never-detected.md). The other test of that file creates the state on etcd 3.4.
