# An override of `train` got another mode than its children

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** After a body that ended in `eval()`, an override that returns early left BatchNorm and dropout in evaluation mode during training.
  An override that fuses BatchNorm raised `Fusion only for eval!`, and `def train(self)` without a mode raised `TypeError`.
- **Cause:** The fixes for [flag-keyed-train-override-unmerged-twice](flag-keyed-train-override-unmerged-twice.md) and
  [merged-adapter-stops-loop](merged-adapter-stops-loop.md) switched overrides but kept their children's flags, and always passed a mode.
- **Fix:** Before the body, an override whose tensors evaluation mode changes is switched with its children. The probe for merged tensors sets every flag.
  Evaluation mode is set through `eval()`, and `train` gets a mode only if it has a parameter.
- **Cost:** The switch before the body [changed a frozen backbone's mode](frozen-backbone-switched-to-training.md), and was removed.
- **Test:** `tests/torch/test_torch_module_state.py::test_train_in_the_body_reaches_the_children_of_an_override`
