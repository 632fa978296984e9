# Restoring the random state after a comparison repeated noise

- **Found by:** a model tester's lead, then shown by a unit test.
- **Symptom:** The release, the candidate and the next version drew the same numbers. A thread that drew noise during a
  comparison drew it again afterwards.
- **Cause:** A comparison used the global generators' streams, and then rewound them.
- **Fix:** Each evaluation of a comparison uses streams that are seeded with hashes of the states and of a counter, so nothing repeats. The CUDA
  branch was not run.
- **Failed or rejected:** The first fix let the release and the candidate share a stream, so that an `evaluate` that samples rows drew the same ones.
  Noise then cancelled in their difference. One generator serves both purposes, and its calls do not show which, so privacy decides.
- **Cost:** An `evaluate` that samples rows from a global generator now compares the two models on different rows, which adds noise to the decision.
  It needs a generator of its own.
- **Test:** `tests/torch/test_torch_random_state.py` and `test_torch_releases.py`, whose check that two draws are equal became one that none are.
