# A release loaded the local tensors of an earlier candidate with its digest

- **Found by:** a model tester of releases.
- **Symptom:** Members that trained only their heads loaded release 3 with 10 points less than its report.
- **Cause:** Files were found by digest, oldest first.
- **Fix:** They are found by the `candidate_number` of the release's report.
- **Cost:** One more request in `load_released_model` with local tensors.
- **Test:**
  `tests/torch/test_torch_release_tensors.py::test_each_release_of_one_digest_has_its_own_tensors_also_after_a_restore`
