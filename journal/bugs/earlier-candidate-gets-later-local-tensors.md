# An earlier version was released with the local tensors of later training

- **Found by:** a model tester of the clients.
- **Symptom:** Training harmed a pretrained model, so version 0 became the release. It had scored 97.8%, and loaded with 87.4%.
- **Cause:** Every candidate was compared and saved with the latest local tensors, which the same training had harmed.
- **Fix:** A candidate with the digest of a restored version, or of one before the loaded one, is also evaluated with the local tensors of that version.
  The better ones are reported and saved, by the order of metrics that decides releases.
- **Failed or rejected:** A first attempt covered only earlier versions, and the finder's script still failed: its candidate was the loaded version, a restore.
  The second always used the version's tensors. A model tester of that fix then got a release of version 0 with a new head's random values,
  whose loss was lower than that of the overconfident trained head. The third let a slightly higher AUC select a head whose balanced
  accuracy had collapsed, so a difference of over 5 points in that now decides, unless the AUC has one too.
- **Cost:** One more evaluation of such a candidate, whose reported score is the better of two.
- **Test:** `tests/torch/test_torch_release_tensors.py::test_an_earlier_version_is_compared_with_the_tensors_of_its_evaluation` and the two after it,
  and `tests/client/test_local_tensor_selection.py`.
