# A program had other gradients than its module

- **Found by:** a review of the [inlined `no_grad` blocks](no-grad-block-prevents-program.md), and then a comparison of eight models' gradients with their programs'.
- **Symptom:** A stand-in had gradients for layers under `torch.inference_mode()`. It had the wrong sign below a gradient reversal, and none below a straight-through estimator,
  a reentrant checkpoint, or an identity operator under `no_grad`. Six of the eight models differed.
- **Cause:** `torch.export` records only the forward operators, and the export compared only the outputs.
- **Fix:** The trace detaches the operands in inference mode, so such a program is now right. If a forward pass disables gradients, as every custom `Function` does, or registers a hook,
  the export also compares the gradients, and refuses a program that differs. A custom `Function` with the true gradient keeps its program. PyTorch 2.7 and 2.13 give the same results.
- **Second fix:** A review found that a file saved inside the caller's `torch.inference_mode()` then had no gradient at all. The export leaves that mode (`test_callers_inference_mode_does_not_change_a_program`).
- **Cost:** A refused model needs `layerfair worker` with its class. Its export runs two backward passes.
- **Rejected:** Comparing for every model, since the activations of a large model on the program's rows may not fit where it is saved.
- **Tests:** `test_program_gives_no_gradient_to_a_layer_in_inference_mode`, `test_program_with_other_gradients_than_the_module_is_refused`, `test_custom_backward_pass_with_the_true_gradient_keeps_its_program`.
