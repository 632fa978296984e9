# `islice` and `zip` discard the last training (defined behaviour)

- **Found by:** a model tester of the fix for [resumed-iterator-uploads](resumed-iterator-uploads.md).
- **Symptom:** The last body of `for _ in islice(rounds, n)` is not uploaded. Since that fix, the next slice discards it too,
  with a warning, so slices of one round never advance.
- **Cause:** A slice stops without calling the iterator, which sees the same calls as after an exception in the body.
- **Failed or rejected:** Undoing that fix, or exempting wrappers, would again upload a training before its noise is added.
  The warning now names `round_count` and `once`.
  Tracing the caller's `for` statement was [tried and undone](slice-uploads-before-generators-noise.md).
- **Why it has no fix:** `for _ in islice(rounds, 1): train()` and `for _ in enumerate(rounds): train(); break` make the same calls, `__iter__`
  and `__next__`, and then drop the same references. The second is documented to discard its training, which may lack its noise. Discarding costs one training and
  is safe, so both discard.
- **Decision:** They end the loop like `break`, as for any Python iterator. Nothing acknowledged is lost, and the next loop trains that version again.
- **Test:** `tests/torch/test_torch_loop_accounting.py::test_islice_and_zip_end_the_loop_like_break`
