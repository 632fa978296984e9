# The default step overshoots on pretrained features (partly open)

- **Symptom:** With AdamW on features that have a large common mean, the loss rose 5.4 times. DistilBERT with LoRA went from a loss of 0.68 to 3.20 in
  one round, and was at 50% accuracy after eight. Averaging reaches 100% in one.
- **Cause:** The gradient sum points mostly along the sharpest direction, and was scaled to the norm of Adam's change, most of which lies in other ones.
- **Fix:** An update that can saturate a unit is shortened, or replaced by the weight change: [the options](../sharp-directions.md).
- **Still open:** A model tester changed the task's hidden width from 768 to 256. In five seeds, the loss rose 3.4 to 7.6 times, and four ended at 50%.
  In 16 other variants with 3 or 6 members, it rose 2.0 to 5.9 times in nine. Seven were at chance after 10 rounds, where averaging reached 100%.
  With `update_direction="weights"`, it rose 1.32 times at most, and one such variant was at chance.
- **Also tried:** A self-test whose switch to the weight change [expires](../sharp-directions.md#a-switch-that-expires) leaves 6 of 16 variants overshooting, instead of 14.
- **Test:** `tests/torch/test_torch_overshoot.py`. That of the narrow head is expected to fail.
