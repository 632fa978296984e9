# A member that missed a replacement loaded a version of the replaced model

- **Found by:** a model tester of the clients, from reading. Reproduced with a real server.
- **Symptom:** While a second `model replace` was pending, `load_best_version` returned a version from before the first.
- **Cause:** `replacement_version` then names only the pending replacement. [The earlier fix](pending-replacement-revives-best-version.md) relied on files that
  the member had marked after the first one.
- **Fix:** The status also has `published_replacement_version`, and the client discards every version before it.
- **Cost:** One more field in the status.
- **Test:** `tests/admin/test_model_replacement.py::test_second_replacement_revives_no_best_version_of_an_absent_member`
