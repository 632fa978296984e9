# The default step overshoots on pretrained features (fixed)

- **Symptom:** With AdamW on features that have a large common mean, the loss rose 5.4 times. DistilBERT with LoRA went from a loss of 0.68 to 3.20 in
  one round, and was at 50% accuracy after eight. Averaging reaches 100% in one.
- **Cause:** The gradient sum points mostly along the sharpest direction, and was scaled to the norm of Adam's change, most of which lies in other ones.
- **Fix:** An update that can saturate a unit is shortened, or replaced by the weight change: [the options](../sharp-directions.md).
- **Test:** `tests/torch/test_torch_overshoot.py`.
