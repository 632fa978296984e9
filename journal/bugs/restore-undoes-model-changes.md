# A restore undid removals from a model, and retirements

**Found by.** A review.

**How it showed.** A member that was removed from a model after the backup could download and train it again, and a retired model trained again.
With `--seal-running`, that happened without a confirmation.

**Cause.** The access list, which carries revocations across a restore, had nothing about models.

**Fix.** It lists each model's eligible members and retirement, and both commands save it in the kit. The restore applies the commands' own
transactions to the renumbered backup. Retiring before the renumbering would have served a lower release number than members hold.
`record.json` was not used: it only grows, and a removed member can be added again.

**Cost.** A change that only lost servers knew cannot be repeated. Members are suspended in that case, until the operator confirms.

**Test.** `tests/models/test_model_durability.py::test_restore_repeats_later_removals_and_retirements`.
