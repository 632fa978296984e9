# The old definition trained, scored and deployed a replacement with equal shapes

- **Found by:** an independent tester.
- **Symptom:** After Tanh replaced ReLU, by `model replace` or a promotion, a member's loop went on with ReLU. The report, `load_released_model` and `update_scorer` gave an AUC of 0.72 for a model with 1.00.
- **Cause:** Only the tensors' names and shapes were compared with the module.
- **Fix:** The state directory keeps the model's last four programs. Once there are two, the loops and loaders export the module, and refuse one that has another of them and not that of the weights.
  The comparison ignores the cuDNN flags of BatchNorm and LayerNorm, in which exports of PyTorch 2.7, 2.8 and 2.13 differed.
- **Second fix:** The tester found that a loop with Opacus still passed, because its hooks add operators to the trace. They also failed the [check of the gradients](program-has-other-gradients.md),
  so a wrapped module got no program. The traced copy now has none of those hooks (`test_hooks_of_opacus_do_not_change_a_program`).
- **Third fix:** A review found that the trace made a compiled model in another thread raise with PyTorch 2.8. Only programs of equal shapes are now compared (`test_replacement_with_other_shapes_needs_no_trace`).
- **Cost:** After a replacement with equal shapes and another program, each start of a loop and each load exports the module, with that effect on other threads. An equivalent change, such as an in-place ReLU, also needs the new definition.
- **Rejected:** Stopping a running loop when the program changes: a restart would go on with the old definition. Refusing every module that lacks the current program: members may adapt the definition,
  and attention exports differently in those releases. Comparing outputs: members would run the servers' program, and a member's variant has other outputs too.
- **Open:** The old definition passes with a new state directory, without programs, or if the member's PyTorch exports it differently. `test_earlier_definition_is_refused_without_earlier_state` is expected to fail.
- **Tests:** `test_earlier_definition_refuses_a_replacement_with_equal_tensors`, `test_cudnn_flags_do_not_distinguish_programs`.
