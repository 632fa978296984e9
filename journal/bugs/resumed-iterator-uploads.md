# A retry loop uploaded the training that an exception had interrupted

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** A second `for` over the same `iterate_rounds` object, or over a kept `enumerate` of it, sent a raw gradient,
  before the body had added its noise.
- **Cause:** An iterator cannot tell a new `for` statement from the end of the body.
- **Fix:** A training is uploaded if and only if its `for` statement jumped back to its header (`torch/loop_body.py`). Without a wrapper,
  `__iter__` and the caller's instruction show that. With one, the statement's frame is traced, through any generator that passes the version on.
  `next` outside a `for` still ends a body.
- **Still open:** If a debugger or a coverage tool holds the thread's tracer, only `__iter__` and the caller's instruction count. Running the same `for`
  statement again over a kept wrapper then uploads the interrupted training (`tests/torch/test_torch_known_issues.py`, expected failure), and a slice
  discards its last one. Coverage's C tracer does not call a frame's own trace function, and replacing the tracer would disable the tool.
- **Failed or rejected:** The first fix noticed only `__iter__`. It missed kept wrappers, and [broke slices](sliced-rounds-discard-completed-training.md).
  The caller's frame alone does not help: a retry loop calls from the same instruction as a completed body. Python 3.11 has no `sys.monitoring`.
  Refusing wrappers would refuse `enumerate` and `tqdm`. Python 3.13 reports a jump within one line at its source, which the first tracer missed.
- **Cost:** With a wrapper on Python 3.11, Adam steps of two small models took 0.7 to 1.6 times the CPU time (median 1.2, six pairs on a loaded
  machine). A `breakpoint()` in such a body discards that training, with a warning.
- **Test:** `tests/torch/test_torch_loop_bodies.py` (also run on Python 3.12 to 3.15), and
  `tests/torch/test_torch_module_state.py::test_iterating_again_over_a_wrapper_discards_the_training`.
