# New servers took an old server with a renewed certificate for their peer

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a move, both restarted new servers discarded their disks.
- **Cause:** Only the serials listed at `move prepare` separated the two deployments.
- **Fix:** Every request between servers and supervisors carries the [deployment
  ID](restore-accepts-old-data-directory.md). A supervisor neither gives nor takes a record or an address across
  deployments. Messages without an ID are accepted only until the migration of a deployment of an earlier release.
- **Rejected:** Skipping foreign etcd members when a learner waits to be listed: a starting etcd would still take its ID
  from them.
- **Cost:** None.
- **Test:** `tests/supervisor/test_foreign_deployments.py`, `test_predecessor_with_a_valid_certificate_is_no_peer` and
  `test_servers_with_different_deployment_ids_refuse_each_other`.
