# At etcd's quota, one server's low disk space stopped all rounds

- **Found by:** a model tester of the metadata.
- **Symptom:** One of three servers had no room to defragment. The others cleared the alarm over 50 times in 60 s, and no round ran.
- **Cause:** A member whose file is at the quota raises the alarm for the whole cluster whenever it applies a put.
- **Fix:** A member that cannot shrink its file, for lack of disk space or because its quota is lower, stops while a majority of the others report
  free space. It resumes once its disk has room, after a delay that doubles from 5 s to an hour, or as soon as the others lack a majority.
- **Rejected:** A rejoin. It keeps the old files until it has finished, so it needs more space than the defragmentation.
- **Cost:** That server answers 503 meanwhile. Peers on 0.5.0 do not report their space, so the rule needs an upgraded majority.
- **Test:** `tests/supervisor/test_metadata_quota.py::test_member_without_disk_space_stops_until_it_can_defragment`.
