# `load_best_model` skipped versions that an undone rollback had recovered

- **Found by:** a model tester of the clients, as a lead.
- **Symptom:** After rollbacks to versions 1 and 3, it loaded version 1, although version 2 had the lowest loss and was an ancestor again.
- **Cause:** The status [still listed it as discarded](recovered-version-marked-discarded.md), and a member that had seen the first rollback
  had deleted its file.
- **Fix:** Such a file is renamed to `best-VERSION.discarded.safetensors`, and renamed back when the status no longer lists its version.
- **Failed or rejected:** Leaving the name unchanged would let a member without a reachable server load a discarded version.
- **Cost:** Discarded versions stay on disk until they leave the window of `keep_best_of`.
- **Test:** `tests/client/test_client_releases.py::test_an_undone_rollback_recovers_the_best_version`
