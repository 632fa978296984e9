# A backbone in evaluation mode trained with dropout and BatchNorm

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** One merged adapter put a whole frozen Transformers backbone in training mode, and its published `running_mean` moved by 0.056.
- **Cause:** Before the body, the loop switched the outermost override that held a merged tensor, and left it switched.
- **Fix:** That switch is removed. No call leaves a mode changed, and the rounding errors of frozen weights are
  [recognized after the body](merged-adapter-stops-loop.md).
- **Failed or rejected:** Switching only the innermost override would still enable that layer's dropout.
- **Cost:** If a merged weight has `requires_grad` and the body starts in evaluation mode, its own `train()` leaves rounding errors.
  The loop then warns and sends the weight change.
- **Test:** `tests/torch/test_torch_modes.py::test_the_loop_keeps_the_modes_of_a_frozen_backbone`
