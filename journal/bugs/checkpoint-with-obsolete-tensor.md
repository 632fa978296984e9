# No member could join a published checkpoint with an obsolete tensor

- **Symptom:** The files of distilgpt2, t5-small and all-MiniLM-L6-v2 passed `init`. The members' error recommended `local_tensors`, which also failed.
- **Cause:** Each file has tensors that the current module lacks, and patterns were matched only against the module.
- **Fix:** Patterns also match published names. The error gives the exact list, and names `save_initial_model`, which also covers renamed tensors.
- **Rejected:** Ignoring such tensors by default would silently train a module that lacks real layers.
- **Checked with the real files:** With the list from the error, one round lowered the loss of MiniLM from 0.167 to 0.164, and of t5-small from 1.060 to
  1.051. `init` now refuses distilgpt2's file for its [equal masks](undeclared-tie-separated.md); from `save_initial_model`, its loss fell from 8.90 to 8.50.
  Transformers 5.27 loaded each export, with the same loss.
- **Test:** `tests/torch/test_torch_checkpoints.py`
