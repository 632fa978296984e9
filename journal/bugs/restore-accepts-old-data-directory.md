# A restored server accepted the lost deployment's data directory

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Its peers took their own disks for old copies, and discarded them.
- **Cause:** A deployment and its successor had the same identity, so positions of unrelated clusters were compared.
- **Fix:** The digest of `bootstrap.json` is the deployment ID. It is stored in `record.json`, `data/deployment.json`
  and the metadata, and a server exits on another ID. Data without an ID is accepted only in a server directory that an
  earlier release wrote.
- **Rejected:** An ID generated at the upgrade would be unknown to an empty disk and to a replacement.
- **Cost:** Two restores by earlier releases still share an ID.
- **Test:** `tests/supervisor/test_foreign_deployments.py`, `test_restored_server_refuses_the_old_data_directory` and
  `test_new_server_refuses_the_data_of_an_earlier_release`.
