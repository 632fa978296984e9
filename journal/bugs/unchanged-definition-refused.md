# An unchanged definition was refused after the operator upgraded PyTorch

- **Found by:** a review of the [check of a module's program](old-definition-runs-replaced-model.md).
- **Symptom:** The operator saved the same class with PyTorch 2.13 and replaced the model. Members with 2.7 or 2.8, the release of the first file, could not load it if it indexed a column, as in `rows[:, 0]`.
- **Cause:** Those releases record `:` as a slice of the whole dimension, and each spells a slice's defaults differently. The module thus had only the earlier program.
- **Fix:** The comparison drops such slices, completes the others' arguments, and numbers the operations. An old definition with such an index is now also recognized across those releases.
- **Remaining:** Attention and activation checkpointing still export differently. The error names the file that such a member deletes.
- **Test:** `test_spellings_of_a_slice_do_not_distinguish_programs`.
