# `torch.no_grad()` in `forward` prevented a program

- **Found by:** a tester of the dependencies, as a lead.
- **Symptom:** A model with a frozen block got no program, and so no stand-ins, with "cannot use the operator 'submod_1'".
- **Cause:** `torch.export` puts such a block in a subgraph, and a program is a flat list of operators.
- **Fix:** The block's operators are inlined, on detached inputs. The format is unchanged. `torch.autocast` is still refused, now by its name.
- **Second fix:** A review found that an in-place operator in the block, as in `weight.clamp_()` or with `out=`, detached that tensor for the rest of the program, which silently lost its gradients. Such a model is refused again.
- **Tests:** `test_no_grad_block_that_modifies_an_outer_tensor_is_refused`, `test_program_has_the_gradients_of_a_forward_pass_with_no_grad`, `test_autocast_in_the_forward_pass_is_named_as_the_obstacle`.

The same review found [other wrong gradients](program-has-other-gradients.md).
