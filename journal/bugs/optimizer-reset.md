# After a divergence, the reset broke some optimizers and missed others

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** Lookahead and AvaGrad sent zeros for ever, and MADGRAD raised `KeyError`.
- **Cause:** The reset cleared `state`. It missed state from the constructor, in groups and in attributes, and wrappers
  without step hooks.
- **Fix:** The constructor runs again on copies of the restored parameters, and supplies the state. Wrappers are found
  through the garbage collector. One that keeps NaN and cannot be constructed raises an error. All 156 classes of
  PyTorch, torch-optimizer and pytorch-optimizer that train with default arguments recovered, 144 of them to a new
  optimizer's trajectory.
- **Failed or rejected:** Replacing NaN by zero was rejected, since Lookahead's slow weights would pull the model to
  zero. Raising at a second divergence would stop a member with two bad rounds of data.
- **Cost:** After a divergence, a temporary copy of the parameters and a scan of all objects.
- **Test:** `tests/torch/test_torch_optimizers.py::test_any_optimizer_trains_again_after_a_divergence`
