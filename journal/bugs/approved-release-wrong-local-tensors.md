# An approved candidate was deployed with other local tensors

- **Found by:** a model tester of releases.
- **Symptom:** After two later candidates had lost, the approved release loaded with half of its reported accuracy.
- **Cause:** Only the files of the last two candidates and of the compared release were kept.
- **Fix:** A file is deleted only when its candidate's report says that it did not win. Winners' files are bounded, but
  never the release's or the recommended candidate's. A release of a version gets
  [those of that version](rollback-keeps-broken-local-tensors.md).
- **Cost:** Up to 500 files or 1 GiB on a member with local tensors, and two more requests per candidate.
- **Test:** `tests/torch/test_torch_release_tensors.py::test_a_winner_keeps_its_tensors_until_it_is_approved`
