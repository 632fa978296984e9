# `islice` and `zip` discarded the last training

- **Found by:** a model tester of the first fix for [resumed-iterator-uploads](resumed-iterator-uploads.md).
- **Symptom:** The last body of `for _ in islice(rounds, n)` was not uploaded, so slices of one round never advanced.
- **Cause:** A slice stops without calling the iterator, which sees the same calls as after an exception in the body.
- **Fix:** The same tracing. The next slice or `close` uploads the training, and so does the end of a `for` statement that held the only
  reference. An iterator that is collected later only warns, because the program may have changed the module.
- **Failed or rejected:** Uploading inside the tracer would precede code that a generator runs after its `yield`, such as adding noise.
- **Cost:** An error of the upload at the end of a temporary slice is printed, not raised. The update stays on disk.
- **Test:** `tests/torch/test_torch_module_state.py::test_every_training_of_a_slice_is_uploaded`
