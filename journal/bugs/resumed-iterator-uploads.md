# A retry loop uploaded the training that an exception had interrupted

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** A second `for` over the same `iterate_rounds` object sent a raw gradient, before the body had added its
  noise.
- **Cause:** A generator cannot tell a new `for` statement from the end of the body.
- **Fix:** `iterate_rounds` returns an iterator that notices `__iter__`. The interrupted training is discarded with a
  warning, and the version is loaded again. `next` still ends a body, and so does a retained wrapper such as
  `enumerate(rounds)`, which Python gives no way to detect.
- **Failed or rejected:** Starting a new loop in `__iter__` was rejected, because it would reset `round_count`.
  For a retained wrapper, the caller's frame does not help: a retry loop calls from the same frame and instruction as a
  completed body. Python 3.11 has no `sys.monitoring`, and refusing wrappers would refuse `enumerate` and `tqdm`.
  Tracing the caller's `for` statement was [tried and undone](slice-uploads-before-generators-noise.md).
- **Why the loop cannot detect a retained wrapper:** Take the body `train(); if failed: break; add_noise()` in a retry loop around a kept `enumerate`,
  and the body `train()` in a single `for`. Both make the calls `__iter__`, `__next__`, `__next__`, with the same objects alive and the same
  tensors. The first must not upload and the second must, so no rule on calls or tensors is right for both. Sending only the state of a completed
  optimizer step is the leak itself, since the noise follows that step; noise before a step, as with Opacus, is never bypassed. A commit call in
  the body would tell them apart, but no program for 0.3.0 makes it. `run_member` has that signal in the return of `train`.
  A probe iterator confirmed it: after an exception and after a completed body, `__next__` sees the same instruction, reference counts and `sys.exc_info()`.
  Refusing only retained wrappers, by their reference count, would also refuse `tqdm(enumerate(rounds))` in the `for` statement, which has more references.
- **Fix of the leak:** The wrong assumption was that the loop had to know whether the body completed. `except: continue` in the body showed
  that it never can. The loop now applies the member's `add_noise` function itself, in the one place that writes an update (`client/noise.py`).
  Zeros that replace a diverged training pass through it too. A context manager per round was rejected, because it would break every member's program.
- **Cost:** [Slices](sliced-rounds-discard-completed-training.md) of one iterator lose their last training.
- **Test:** `tests/torch/test_torch_module_state.py::test_iterating_again_discards_the_interrupted_training`,
  and `tests/torch/test_torch_noise.py::test_every_update_has_the_noise`
