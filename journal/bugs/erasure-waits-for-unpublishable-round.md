# An erasure waited for a paused model's closed round

- **Found by:** a tester of the operator's commands.
- **Symptom:** Two uploads landed in consecutive rounds, and the members stopped. After `cluster pause`, an erasure never finished, and `member erasures` said that the model must "be paused".
- **Cause:** A paused model was rewritten only without a closed round. That round is published after its predecessor's commit, which needs an evaluation.
  The chain test hid this by sending one.
- **Fix:** A paused model is also rewritten while its published round is uncommitted. A publication reads its inputs only after that commit, and each rewrite compares the committed version.
  The reason for a paused model now names its closed round. The chain no longer sends the evaluation.
- **Test:** `tests/admin/test_erasure.py::test_closed_round_of_a_paused_model_does_not_delay_an_erasure`
