# A model with `weight_norm`, or with a parameter of its own, silently got no program

- **Found by:** A tester of several models (the parameter), and a tester of other environments (`weight_norm`).
- **Symptom:** The servers reported `no_program` and computed no stand-in, and `save_initial_model` had logged no warning.
- **Cause:** `copy.deepcopy` raises for a non-leaf tensor, which `weight_norm` and pruning keep as an attribute. The inference of the inputs took
  the model itself for its first layer if it owned a parameter, such as a temperature, and counted `**kwargs` as an input.
- **Fix:** `copy_module` copies such a tensor's values. The inference skips modules with children and variadic parameters. Every file without a
  program logs a warning with the cause.
- **Tests:** `test_inputs_are_inferred_from_the_first_layer`, `test_file_without_a_program_logs_a_warning`, `test_module_that_keeps_activations_is_copied`.
