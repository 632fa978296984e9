# An earlier version was released with the local tensors of later training

- **Found by:** a model tester of the clients.
- **Symptom:** Training harmed a pretrained model, so version 0 became the release. It had scored 97.8%, and loaded with 87.4%.
- **Cause:** Every candidate was compared and saved with the latest local tensors, which the same training had harmed.
- **Fix:** A candidate with the digest of a restored version, or of one before the loaded one, gets the local tensors with which the member evaluated that version.
- **Failed or rejected:** A first attempt covered only earlier versions, and the finder's script still failed: its candidate was the loaded version, a restore.
  Covering every loaded version would give a member that has just joined its untrained local tensors.
- **Cost:** None.
- **Test:** `tests/torch/test_torch_release_tensors.py::test_an_earlier_version_is_compared_with_the_tensors_of_its_evaluation` and the one after it.
