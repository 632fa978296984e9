# Equal modules that tied only their weights were taken for copies

- **Found by:** the model that fixed [cloned-layers-merged](cloned-layers-merged.md), as a regression of that fix.
- **Symptom:** Two `Linear` modules with one weight and zero biases got separate layers, and their weights diverged.
- **Cause:** Equal zero biases counted as evidence that a module was a copy.
- **First fix:** Modules counted as copies only if their layers were equal as a whole. Blocks that were deep-copied and then tied in part still
  diverged: their file equals that of untied copies byte for byte, so no rule on values is right for both.
- **Fix:** The rules are deleted. Equal, non-constant, trainable tensors of different layers are refused, unless they share memory or the ties are declared.
- **Cost:** Such a model, including a plain file of an `nn.TransformerEncoder`, needs `tied_names` or the `layerfair.tied` metadata.
- **Test:** `tests/tensors/test_ambiguous_ties.py`
