# A replaced witness confirmed a reverted disk

- **Symptom:** C is down, and A stops cleanly with the witness B. B is paused and replaced. C returns, A starts, and they acknowledge a write.
  A is reverted to its stop and rebooted, and reaches only the old B, which resumes. On real servers, B then answered confirmed reads without that write.
- **Cause:** Any reply under the witness's name ended A's wait. The replacement's reply invalidated no token in the old B's process.
- **Fix:** A stop records the generation of each witness, and only that machine ends the wait. If the witness was replaced, the operator
  creates the file that `/readyz` names, once the old process cannot resume.
- **Test:** `tests/supervisor/test_reboots.py::test_replacement_does_not_answer_for_a_witness`
