# An override that keeps its backbone in evaluation mode lost the backbone's adapter

- **Found by:** a model tester of the clients.
- **Symptom:** A version with an accuracy of 1.0 was reported, and loaded for deployment, with 0.648. The loop then stopped with `declared frozen`.
- **Cause:** Only the outermost override of `train` was switched to training mode. It merged the inner adapter again, so the unmerged weight was
  loaded into a layer that counted as merged. The same happened below a parent that omits a child or always passes `False`. An adapter with two
  parents could be left merged or unmerged against its flag.
- **Fix:** While tensors are read or loaded, every override gets `train(True)`, from its parent or else directly, and requests for evaluation mode are
  skipped. The probe for merged tensors also reaches omitted children. A mode is restored after those of all the module's parents.
- **Failed or rejected:** Unmerging after the parent has merged would add rounding errors in each nested switch, also to a version that was just
  loaded.
- **Cost:** An inner override that the program never trains now also gets `train(True)` during a load.
- **Test:** `tests/torch/test_torch_nested_overrides.py`, for five kinds of parent, three starting modes, and saving, loading and the loop.
