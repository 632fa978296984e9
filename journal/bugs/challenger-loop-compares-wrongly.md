# A challenger's loop scored the champion wrongly, or stopped comparing for good

- **Found by:** A tester of the members' clients.
- **Symptom:** A ReLU champion got an AUC of 0.596 instead of 0.983 in a Tanh challenger's module, and 0.857 with the challenger's local head.
  The worse model was promoted. After the attachments had differed once, the loop never compared again.
- **Cause:** Equal tensor shapes were taken for an equal architecture. Only the challenger's published local tensors were checked. A refusal lasted for the loop's life.
- **Fix:** The loop needs one program in both releases and its own version, and no local tensor in either model: by its evaluation, the champion's
  state directory and the champion's reports. Without programs, it must reproduce the member's reported loss of the champion. A refusal lasts for one pair of releases.
- **Cost:** Without programs, a member whose held-out rows have changed needs `compare_challenger`. While a pair is refused, each round has two more status requests.
- **Tests:** `test_loop_compares_only_models_with_equal_programs`, `test_loop_does_not_compare_if_a_tensor_is_local_in_either_model`,
  `test_loop_compares_later_releases_after_a_refusal`.
