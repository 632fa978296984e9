# A step hook ran twice in an optimizer subclass

- **Found by:** a model that worked on the gradient recorder, which listed it as a known issue.
- **Symptom:** A hook that was registered after recording had begun ran around both the subclass's `step` and `super().step()`.
- **Cause:** The recorder gave the base class PyTorch's wrapper, which calls every hook.
- **Fix:** It installs a wrapper that calls the hooks only if all of them are the recorder's.
- **Cost:** From the member's first hook on, that optimizer sends its weight change, as if the hook had been registered first.
- **Test:** `tests/torch/test_torch_optimizers.py::test_a_hook_that_is_registered_later_runs_once_in_a_subclass_step`
