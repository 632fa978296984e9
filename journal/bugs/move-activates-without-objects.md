# `move finish` retired the old servers although the new ones had lost the copied objects

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Two new servers got empty disks between two runs of the command. It copied nothing, and every version was lost.
- **Cause:** A metadata key proved that an object had been loaded, whatever had become of its shards. A restore resumed alike.
- **Fix:** An object counts as loaded only while the servers list enough intact shards to read it. Others are copied again.
- **Cost:** One listing of the shards for each pass, two of them while the deployment is sealed.
- **Test:** `tests/admin/test_move_chains.py::test_objects_that_the_new_servers_have_lost_are_copied_again`
