# The reference's hook made `torch.jit.script` fail

- **Found by:** A tester of the members' clients.
- **Symptom:** Scripting the model in the loop's body raised `AttributeError`, and so did scripting a copy after the loop.
- **Cause:** The sampler was a forward hook of the module. TorchScript compiles hooks, and every copy kept one.
- **Fix:** During the training, `watch_calls` wraps `__call__` of the module's class, and the module itself is unchanged.
- **Rejected:** With a global hook, every `torch.compile(module)` warns. The attribute that `Module.compile` sets reaches shallow copies, such as
  the replicas of `DataParallel`, which would then call the original.
- **Tests:** `test_observed_module_and_its_copies_can_be_scripted_and_loaded_safely`, `test_overlapping_samplers_of_one_class_keep_their_own_rows`.
