# A full disk stopped the position while etcd kept voting

- **Found by:** a model tester of the fixes for old and damaged disks, as an unreproduced lead.
- **Symptom:** The position did not advance with the writes, so a revert to a snapshot of that period would have passed
  as current.
- **Cause:** Replacing `record.json` needs a free block, and etcd's log is preallocated.
- **Fix:** Without space, the record is overwritten in place. Its checksum exposes a torn write.
- **Rejected:** Stopping etcd would end all reads once a majority of disks is full.
- **Cost:** A power loss during such a write can make the server rejoin. A copy-on-write file system may refuse it too,
  which was not tested.
- **Test:** `tests/supervisor/test_restored_and_full_disks.py`, `test_full_disk_keeps_recording_its_position`.
- **Failed attempt:** A first test filled the disk of a running etcd member, and showed the bug. It was replaced, because
  up to 59 MB became free again in some runs, probably when etcd deleted its preallocated segment.
  Its replacement no longer ran the supervisor, so a review added `test_peers_see_the_position_of_a_full_disk_advance`, which
  does, with etcd's files on another file system.
