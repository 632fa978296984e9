# A slice uploaded a training before a generator had added its noise

- **Found by:** a model's review of the fix for [sliced-rounds-discard-completed-training](sliced-rounds-discard-completed-training.md).
- **Symptom:** `islice(add_noise(rounds), 2)` uploaded the second training, although the code after the generator's `yield` never ran.
  A wrapper that consumes a version itself, such as `filter` or a slice with a step, repeated that version forever. On Python 3.15, loops without
  a wrapper were traced too.
- **Cause:** Only the outermost body's end counted, and a body that had not begun counted as interrupted. In Python 3.15, cache entries precede `FOR_ITER`.
- **Fix:** The end of a slice uploads only if no Python wrapper other than tqdm or a generator expression is unfinished, and otherwise warns.
  A second request before the body has begun completes the round.
- **Cost:** A slice around a generator function or an iterator class loses its last training.
- **Test:** `tests/torch/test_torch_loop_bodies.py`: `test_no_training_is_uploaded_before_the_code_after_a_generators_yield` and
  `test_a_version_that_a_wrapper_consumes_is_completed`.
