# An old server joined the Raft group of a second restore

- **Found by:** a model tester of the operator's tools.
- **Symptom:** It served version 132 after members had received 255.
- **Cause:** Every restore wrote the same `bootstrap.json`, from which etcd's cluster and member IDs derive. etcd checks
  revocations only on connections that it accepts.
- **Fix:** A restore adds a nonce to that file, which changes etcd's IDs and the deployment ID.
- **Cost:** None.
- **Test:** `tests/supervisor/test_foreign_deployments.py`, `test_two_restores_have_different_etcd_clusters`.
