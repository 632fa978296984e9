# Restoring the random state after a comparison repeated noise

- **Found by:** a model tester's lead, then shown by a unit test.
- **Symptom:** The release, the candidate and the next version drew the same numbers. A thread that drew noise during a
  comparison drew it again afterwards.
- **Cause:** A comparison used the global generators' streams, and then rewound them.
- **Fix:** It uses streams that are seeded with hashes of the states, so nothing repeats after it. The CUDA branch was not run.
- **Still open:** The release and the candidate share their stream, so that an `evaluate` that samples rows draws the same ones.
  Noise that `evaluate` adds cancels in their difference, and another thread may draw the same numbers during both.
- **Cost:** Three hashes of a few kilobytes per evaluation.
- **Test:** `tests/torch/test_torch_random_state.py`; the open case is in `tests/torch/test_torch_known_issues.py`.
