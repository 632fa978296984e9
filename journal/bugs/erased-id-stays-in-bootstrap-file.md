# An erased ID stayed in `bootstrap.json`

- **Found by:** a review of the known issues.
- **Symptom:** Every server kept the IDs of the members from `init`. The manual said to edit the file, but the deployment ID is its digest, so the server would then reject its own data.
- **Cause:** One file both loaded the first members and identified the deployment.
- **Fix:** At an erasure, each server replaces all members in the file by the digest, as `deployment_id`. It removes all, since a server that returns later does not learn the erased ID.
  `member erase` does the same in the kit's deployment directory and its predecessors, from which machines are replaced.
- **Cost:** The commands of 0.5.0 compute another deployment ID for such a directory. Its restore, which is the way to downgrade, does not read that ID.
- **Test:** `tests/admin/test_erasure.py::test_erasure_removes_an_initial_member_from_every_bootstrap_file`
