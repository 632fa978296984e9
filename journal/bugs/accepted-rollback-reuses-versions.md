# `--accept-rollback` used version numbers again, and undid revocations

- **Found by:** a model reviewer, by reading.
- **Symptom:** Servers that continued from old disks published other weights under numbers that members already had, and accepted credentials
  that had been revoked since. So did a single server after the documented deletion of its revision file.
- **Cause:** These were second ways to restore a deployment, with none of the safeguards of `backup restore`.
- **Fix:** They now lead only to a backup. A supervisor with an accepted disk commits the permanent seal before its first comparison, and records no
  revision until then, so no quorum that needs this disk answers a request. On a single server, the command itself commits the seal.
  A server does not seal peers that have a quorum without it, unless one of their disks is accepted too.
- **Rejected, not built:**
  - Skipping versions and suspending members in place. That repeats the renumbering of a restore, and the servers do not have the record of revocations.
  - Reading the stopped disks with a command. It needs a majority of data directories on one machine, and a second reader for shards and etcd's files.
- **Cost:** A backup and a restore, instead of a restart. After a mistaken use on one disk that then completes a majority, the deployment is sealed too.
- **Test:** `tests/supervisor/test_restored_and_full_disks.py`, `test_accepted_rollback_reuses_no_version_and_revives_no_member`.
