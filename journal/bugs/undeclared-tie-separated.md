# Equal modules that tied only their weights were taken for copies

- **Found by:** the model that fixed [cloned-layers-merged](cloned-layers-merged.md), as a regression of that fix.
- **Symptom:** Two `Linear` modules with one weight and zero biases got separate layers, and their weights diverged.
- **Cause:** Equal zero biases counted as evidence that a module was a copy.
- **Fix:** Modules count as copies only if their layers are equal as a whole and the model has equal layers with two
  non-constant tensors, or if each layer is that one tensor. `init`, `model replace` and `FairAggregator` refuse the other cases.
- **Still open:** Blocks that were deep-copied and then tied in part have the values of untied copies, so no rule on a
  file can tell them apart: the two files are equal byte for byte. Refusing both would refuse every plain file with an `nn.TransformerEncoder`, and merging both
  would bring back [cloned-layers-merged](cloned-layers-merged.md). Only the members know the tie, and the PyTorch loop warns once the published tensors differ.
  Merging layers in the rounds whose updates show a tie was not attempted: layers are fixed before the first update.
- **Cost:** Such a model needs `tied_names` or the `layerfair.tied` metadata.
- **Test:** `tests/tensors/test_ambiguous_ties.py`; the open case is in `tests/torch/test_torch_known_issues.py`.
