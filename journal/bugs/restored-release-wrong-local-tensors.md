# A restored release loaded with the latest local tensors

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** After a restore, the release's loss was 2.283, and its report's 3.145.
- **Cause:** Files of earlier releases were deleted, and a restored release had no candidate number.
- **Fix:** Winners' files are kept, and a restored release keeps its `candidate_number`. Beyond the bound of 500 winners
  or 1 GiB, the member gets its latest tensors with a warning.
- **Cost:** That disk space.
- **Test:**
  `tests/torch/test_torch_release_tensors.py::test_each_release_of_one_digest_has_its_own_tensors_also_after_a_restore`
