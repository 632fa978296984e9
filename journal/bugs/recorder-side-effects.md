# Three smaller faults of the recorder

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** Other packages' L2 penalties were omitted, a global step hook ran twice for a subclass, and a step in
  inference mode raised.
- **Cause:** Only PyTorch's classes were known to have a penalty; the base class was hooked despite global hooks; the
  sum was an inference tensor.
- **Fix:** The packages' decoupling flags and class names are read. They were checked against 173 classes of four
  packages, by comparing `weight_decay` with a penalty added to the gradient. The base class is not hooked while a
  global hook exists. Sums are allocated outside inference mode. A hook that is registered after the base
  class was hooked has [its own fix](late-step-hook-runs-twice.md).
- **Failed or rejected:** Undoing the patch was rejected: an instance of the base class that was created meanwhile would
  silently lose its hooks. Trusting the flags alone was wrong for seven classes, such as timm's Lamb.
- **Cost:** Such a subclass sends its weight change while a global hook exists.
- **Test:** `tests/torch/test_torch_optimizers.py::test_a_global_hook_runs_once_in_a_subclass_step`
